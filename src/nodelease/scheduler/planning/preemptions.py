"""Which preemptible jobs yield to an urgent request. Each is needed, and together they suffice."""

import math
from collections import Counter
from collections.abc import Iterable

from nodelease.scheduler.entities import Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.claims import Claims
from nodelease.scheduler.planning.pools import Pool

DEFAULT_PREEMPTION_NOTICE_S = 2.0  # Of a job without `notice_s`.
START_LOSS_S = 1.0  # A job that has only just started loses this much, so that fewer nodes are preferred.


def get_preemption_notice(job: Run) -> float:
    return job.record.spec.notice_s or DEFAULT_PREEMPTION_NOTICE_S


def select_jobs(ledger: Ledger, claims: Claims, quotas: Counter[Pool], node_count: int) -> list[Run]:
    """Return jobs that have `node_count` unclaimed nodes within `quotas`, or as many as all of them have.

    It prefers those that lose the fewest node-seconds. One that yields to another request loses none.
    """
    supplies, losses = dict[Run, Counter[Pool]](), dict[Run, float]()
    for job in ledger.preemptible_jobs.values():
        nodes = job.nodes.values()
        if supply := claims.count_by_pool(node for node in nodes if node not in claims.demand_ids) & quotas:
            age_s = ledger.now_s - (job.record.start_time_s or 0.0) + START_LOSS_S
            supplies[job] = supply
            losses[job] = 0.0 if any(map(claims.demand_ids.get, nodes)) else len(nodes) * age_s
    total = sum(supplies.values(), Counter[Pool]())
    if (node_count := min(node_count, (total & quotas).total())) <= 0:
        return []

    def sum_losses(jobs: Iterable[Run]) -> float:
        return math.fsum(map(losses.__getitem__, jobs))

    # Drop the jobs with the highest loss for each useful node while the rest suffice.
    needed_jobs = []
    for job in sorted(supplies, key=lambda job: -losses[job] / min(supplies[job].total(), node_count)):
        if ((total - supplies[job]) & quotas).total() >= node_count:
            total -= supplies[job]
        else:
            needed_jobs.append(job)
    single_jobs = ([job] for job, supply in supplies.items() if supply.total() >= node_count)
    return min([*single_jobs, needed_jobs], key=sum_losses)
