"""Accounts: who may use one, and whether its budget is exhausted. That stops new work only."""

import math
from collections.abc import Iterable

from nodelease.protocol import accounts
from nodelease.protocol.errors import (
    ConflictError,
    ForbiddenError,
    InvalidInputError,
    NotFoundError,
    RefusedError,
    UnavailableError,
)
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.resources import Principal
from nodelease.scheduler.accounting.state import Account, Entry
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.records import AccountRecord, Meter

MAX_ACCOUNT_COUNT = 10_000
MAX_MEMBER_LENGTH = 256
MIN_CHECK_INTERVAL_S, MAX_CHECK_INTERVAL_S = 1.0, 60.0  # Of the budget of an account with running work.


def advance_meter(ledger: Ledger, entry: Entry, meter: Meter, time_s: float = math.inf) -> None:
    """The walltime ends an allocation even if no leader is there to record it."""
    time_s = min(time_s, ledger.now_s)
    node_s = meter.node_count * max(0.0, min(time_s, entry.record.end_time_s or time_s) - meter.time_s)
    meter.node_s += node_s
    meter.charged_node_s += node_s * meter.charge_factor
    meter.time_s = max(meter.time_s, time_s)


def _sum_charges(ledger: Ledger, account: Account) -> float:
    node_s = account.record.closed_node_s
    for entry in account.metered_entries:
        if meter := entry.record.meter:
            advance_meter(ledger, entry, meter)
            node_s += meter.charged_node_s
    return node_s


def update_account(ledger: Ledger, account: Account, *, is_changed: bool = False) -> None:
    """Hold or release the queued entries of `account` if its budget has run out, or has been raised."""
    record, now_s, was_exhausted = account.record, ledger.now_s, account.is_exhausted
    if record.node_hours is None:
        account.is_exhausted = False
    elif is_changed or now_s >= account.solvent_until_s:
        remaining_node_s = 3600 * record.node_hours - _sum_charges(ledger, account)
        max_rate = max(1, len(ledger.nodes)) * max(1.0, ledger.policy.urgent_charge_factor)
        account.is_exhausted = remaining_node_s <= 0
        account.solvent_until_s = now_s + min(remaining_node_s / max_rate, MAX_CHECK_INTERVAL_S)
    key = f"account/{record.name}"
    if record.node_hours is not None and account.metered_entries and (is_changed or key not in ledger.timers):
        time_s = max(account.solvent_until_s, now_s + MIN_CHECK_INTERVAL_S)
        ledger.timers.set(key, time_s, lambda: update_account(ledger, account))
    if account.is_exhausted != was_exhausted:
        ledger.requeue_entries(e for e in _iterate_entries(ledger, record.name) if e.record.state == "queued")


def add_closed_charge(ledger: Ledger, account: Account, node_s: float, *, is_changed: bool = False) -> None:
    account.record.closed_node_s += node_s
    ledger.save(account.record)
    update_account(ledger, account, is_changed=is_changed)


def _iterate_entries(ledger: Ledger, name: str) -> Iterable[Entry]:
    entries: list[Entry] = [*ledger.pilots.values(), *ledger.open_runs.values()]
    return (entry for entry in entries if entry.record.account == name)


def explain_exhaustion(ledger: Ledger, name: str) -> str | None:
    """Return why the account `name`, which may be "", can start no work."""
    if (account := ledger.accounting.accounts.get(name)) is None:
        return None
    update_account(ledger, account)
    return describe_exhaustion(account) if account.is_exhausted else None


def describe_exhaustion(account: Account) -> str:
    record = account.record
    return (
        f"account {record.name!r} has used its budget of {record.node_hours:g} node-hours; "
        "ask an administrator to raise it"
    )


def require_budget(ledger: Ledger, name: str) -> str:
    if reason := explain_exhaustion(ledger, name):
        raise RefusedError(reason)
    return name


def select_account(ledger: Ledger, name: str | None, principal: Principal) -> str:
    """Return the account that pays for new work, or "". The default is the only one of `principal`."""
    accounting, user, is_admin = ledger.accounting, principal.user, principal.role == "admin"
    if name is not None and name not in accounting.accounts:
        raise InvalidInputError("$account does not exist; `account list` has the names", account=name)
    members = (user, *(f"@{group}" for group in principal.groups or ())) if accounting.memberships else ()
    names = sorted({each for member in members for each in accounting.memberships.get(member, ())})
    if name is not None and (is_admin or name in names):
        return name
    if principal.groups is None and accounting.has_group_members and (name is not None or not names):
        raise UnavailableError(f"the name service has not yet stated the groups of user {user!r}")
    if name is not None:
        raise ForbiddenError(f"user {user!r} is no member of $account", account=name)
    if len(names) > 1:
        raise InvalidInputError(f"user {user!r} has the accounts {', '.join(names)}; name one with --account")
    if not names and ledger.policy.requires_account and not is_admin:
        raise ForbiddenError(f"user {user!r} is a member of no account, and the site requires one")
    return names[0] if names else ""


def require_membership(ledger: Ledger, name: str, principal: Principal) -> None:
    """For a call that enlarges existing work of the account `name`, which may be ""."""
    if name:
        select_account(ledger, name, principal)


def index_members(ledger: Ledger) -> None:
    accounting = ledger.accounting
    accounting.memberships = {}
    for name, account in accounting.accounts.items():
        for member in account.record.members:
            accounting.memberships.setdefault(member, []).append(name)
    accounting.has_group_members = any(member.startswith("@") for member in accounting.memberships)


def set_account(ledger: Ledger, spec: accounts.AccountSpec) -> Account:
    known_accounts = ledger.accounting.accounts
    validate_name("name", spec.name)
    if spec.is_unlimited and spec.node_hours is not None:
        raise InvalidInputError(
            "$is_unlimited contradicts $node_hours", is_unlimited=True, node_hours=spec.node_hours
        )
    for member in spec.members or ():
        if not (name := member.removeprefix("@")):
            raise InvalidInputError("$members has an empty name", members=member)
        if name != name.strip() or "," in name or not name.isprintable() or len(name) > MAX_MEMBER_LENGTH:
            raise InvalidInputError("$members is not a user or an @GROUP", members=member[:MAX_MEMBER_LENGTH])
    if spec.name not in known_accounts and len(known_accounts) >= MAX_ACCOUNT_COUNT:
        raise RefusedError(f"the cluster already has {MAX_ACCOUNT_COUNT} accounts; delete some")
    account = known_accounts.setdefault(spec.name, Account(AccountRecord(spec.name)))
    record = account.record
    if spec.members is not None:
        record.members = list(dict.fromkeys(spec.members))
        index_members(ledger)
    if spec.is_unlimited or spec.node_hours is not None:
        record.node_hours = spec.node_hours
    record.share = spec.share or record.share
    if record.key in ledger.outbox.deleted_keys:  # A commit cannot both delete and put a key.
        ledger.outbox.deleted_keys.remove(record.key)
    ledger.save(record)
    detail = f"{record.name}: node_hours={record.node_hours}, share={record.share:g}"
    ledger.record_event("account_set", None, detail=f"{detail}, members={','.join(record.members)[:1000]}")
    update_account(ledger, account, is_changed=True)
    return account


def delete_account(ledger: Ledger, name: str) -> Account:
    if (account := ledger.accounting.accounts.get(name)) is None:
        raise NotFoundError(f"account {name!r} does not exist")
    for entry in _iterate_entries(ledger, name):
        if entry.record.state in ("queued", "starting", "running"):
            raise ConflictError(f"account {name!r} pays for {entry.owner}; end its work first")
    del ledger.accounting.accounts[name]
    index_members(ledger)
    ledger.timers.cancel(f"account/{name}")
    ledger.delete(account.record)
    ledger.record_event("account_deleted", None, detail=name)
    return account


def build_account(ledger: Ledger, account: Account) -> accounts.Account:
    record, used_node_hours = account.record, _sum_charges(ledger, account) / 3600
    return accounts.Account(
        name=record.name,
        members=record.members,
        node_hours=record.node_hours,
        used_node_hours=round(used_node_hours, 6),
        share=record.share,
        is_exhausted=record.node_hours is not None and used_node_hours >= record.node_hours,
    )
