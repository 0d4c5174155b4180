"""Orders the queue entries of one priority by the usage of their account, or else user, for each share.

An entry's rank counts what precedes it from the same account: past usage, which decays, the whole walltime of
running work, and earlier entries. So the entries of two accounts alternate.
"""

from collections import defaultdict
from operator import attrgetter

from nodelease.scheduler.accounting.state import get_share_key
from nodelease.scheduler.ledger import Ledger

RANKING_INTERVAL_PER_ENTRY_S = 1e-3  # So that ranking takes a constant fraction of the leader's time.
SAVE_DELAY_S = 5.0
MIN_KEPT_NODE_S = 0.001


def add_usage(ledger: Ledger, share_key: str, node_s: float) -> None:
    def save_shares() -> None:
        _decay_usage(ledger)
        if ledger.accounting.can_store_shares:
            ledger.save(ledger.accounting.shares)

    if ledger.policy.fair_share_half_life_s:
        if "shares" not in ledger.timers:
            _decay_usage(ledger)
            ledger.timers.set("shares", ledger.now_s + SAVE_DELAY_S, save_shares)
        usage = ledger.accounting.shares.node_s
        usage[share_key] = usage.get(share_key, 0.0) + node_s


def _decay_usage(ledger: Ledger) -> None:
    shares, half_life_s = ledger.accounting.shares, ledger.policy.fair_share_half_life_s
    factor = 0.5 ** (max(0.0, ledger.now_s - shares.time_s) / half_life_s) if half_life_s else 0.0
    shares.node_s = {key: s * factor for key, s in shares.node_s.items() if s * factor >= MIN_KEPT_NODE_S}
    shares.time_s = ledger.now_s


def _sum_usage(ledger: Ledger) -> dict[str, float]:
    _decay_usage(ledger)
    usage = defaultdict(float, ledger.accounting.shares.node_s)
    for entry in ledger.accounting.metered_entries:
        if meter := entry.record.meter:
            remaining_s = max(0.0, (entry.record.end_time_s or 0.0) - meter.time_s)
            usage[get_share_key(entry.record)] += meter.charged_node_s + meter.node_count * remaining_s
    return usage


def update_ranks(ledger: Ledger) -> None:
    """An entry that is starting or has a planned start keeps its position, on which loans rely."""
    accounting, demands = ledger.accounting, ledger.demands["entry"]
    if ledger.now_s < accounting.next_ranking_time_s or not ledger.policy.fair_share_half_life_s:
        return
    ledger.refresh_indexes()
    accounting.ranks = {owner: demand.share_rank for owner, demand in demands.items()}
    if not demands:
        return
    usage = _sum_usage(ledger)
    fixed_owners = (demands.keys() - ledger.waiting.keys()) | (demands.keys() & ledger.planned_entries.keys())
    first_owners = (fixed_owners & ledger.planned_entries.keys()) or fixed_owners
    offset = max((accounting.ranks[owner].value for owner in first_owners), default=0.0)
    shares = {key: accounting.get_share(key) for key in {rank.key for rank in accounting.ranks.values()}}
    for demand in sorted(demands.values(), key=attrgetter("sequence")):
        rank = demand.share_rank
        node_s = usage.get(rank.key, 0.0)
        rank.value = rank.value - offset if demand.id in fixed_owners else 1.0 + node_s / shares[rank.key]
        usage[rank.key] = node_s + rank.node_s
    accounting.planned_node_s, accounting.rank_version = usage, accounting.rank_version + 1
    entry_count = len(demands) + len(accounting.metered_entries) + len(usage)
    accounting.next_ranking_time_s = ledger.now_s + RANKING_INTERVAL_PER_ENTRY_S * entry_count
