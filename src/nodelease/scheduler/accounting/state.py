"""The leader's working state for accounts, meters and fair share."""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from nodelease.protocol.allocation import NodeLoss
from nodelease.scheduler.entities import Node, Pilot, Run
from nodelease.scheduler.planning.demands import ShareRank
from nodelease.scheduler.records import AccountRecord, ChargedNotice, PilotRecord, RunRecord, ShareRecord

Entry = Pilot | Run


@dataclass(slots=True, eq=False)
class Account:
    record: AccountRecord
    metered_entries: dict[Entry, None] = field(default_factory=dict)
    is_exhausted: bool = False
    solvent_until_s: float = -math.inf  # The whole cluster could not exhaust it earlier.


class EndedGrant(NamedTuple):
    """The limit of the credit for one node of a pilot."""

    epoch: int
    charged_s: float
    urgent_s: float  # The last part of `charged_s`, which has had `charge_factor`.
    charge_factor: float


def format_share_key(account: str, user: str) -> str:
    return f"account:{account}" if account else f"user:{user}"


def get_share_key(record: PilotRecord | RunRecord) -> str:
    return format_share_key(record.account, record.user)


@dataclass(slots=True, eq=False)
class Accounting:
    accounts: dict[str, Account] = field(default_factory=dict)
    memberships: dict[str, list[str]] = field(default_factory=dict)  # The accounts of each user and "@GROUP".
    has_group_members: bool = False
    metered_entries: dict[Entry, None] = field(default_factory=dict)
    changed_owners: dict[str | None, None] = field(default_factory=dict)  # Their nodes, in this step.
    unsaved_entries: dict[Entry, None] = field(default_factory=dict)  # Their stored meter has another count.
    # The epochs of the nodes that have not reported since an outage, which is not charged for them yet.
    unproven_epochs: dict[Entry, dict[Node, int]] = field(default_factory=dict)
    uncharged_epochs: dict[Node, int] = field(default_factory=dict)  # The same, and those that have failed.
    ended_grants: dict[Pilot, dict[str, EndedGrant]] = field(default_factory=dict)  # By node, until its loss.
    early_losses: dict[Pilot, list[NodeLoss]] = field(
        default_factory=dict
    )  # Their grants are not fenced yet.
    charged_notices: dict[str, tuple[Pilot, ChargedNotice]] = field(default_factory=dict)  # By node.
    # The part of `Meter.creditable_node_s` that is from an earlier term, whose `ended_grants` are not stored.
    inherited_node_s: dict[Pilot, float] = field(default_factory=dict)
    shares: ShareRecord = field(default_factory=ShareRecord)
    can_store_shares: bool = True  # False while an earlier release may have to load the ledger.
    ranks: dict[str, ShareRank] = field(default_factory=dict)  # By the owner of a queue entry.
    planned_node_s: dict[str, float] = field(default_factory=dict)  # By share key: used, granted and queued.
    rank_version: int = 0  # Rises when the ranks of existing entries change.
    next_ranking_time_s: float = -math.inf

    def get_share(self, share_key: str) -> float:
        account = self.accounts.get(share_key.removeprefix("account:"))
        return account.record.share if account else 1.0

    def is_held(self, entry: Entry) -> bool:
        """Return whether `entry` waits for a larger budget. A job that has started before does not."""
        account = self.accounts.get(entry.record.account)
        has_started = isinstance(entry, Run) and entry.record.restart_count > 0
        return (
            account is not None
            and account.is_exhausted
            and entry.record.state == "queued"
            and not has_started
        )

    def get_rank(self, entry: Entry, planned_entries: dict[str, Entry]) -> ShareRank:
        """A new entry follows those of its account, and each that has a planned start."""
        record, rank = entry.record, self.ranks.get(entry.owner)
        if rank is None or rank.sequence != record.sequence:
            key, node_s = get_share_key(record), record.spec.nodes * record.spec.walltime_s
            previous_node_s = self.planned_node_s.get(key, 0.0)
            values = [self.ranks[owner].value for owner in planned_entries if owner in self.ranks]
            values.append(previous_node_s / self.get_share(key))
            value = 0.0 if entry.owner in planned_entries else 1.0 + max(values)
            rank = self.ranks[entry.owner] = ShareRank(value, key, node_s, record.sequence)
            self.planned_node_s[key] = previous_node_s + node_s
        return rank
