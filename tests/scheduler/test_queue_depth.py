"""Entries that cannot start neither hide the later ones nor make a plan slow."""

import time

import pytest
from msgspec.structs import replace

from nodelease.protocol.resources import JobSpec
from nodelease.scheduler.planning.backfill import MAX_BACKFILL_DEPTH
from nodelease.scheduler.planning.plan import compute_plan
from nodelease.scheduler.planning.results import Scope
from tests.scheduler.harness import COMMAND, DESCRIPTION, Cluster


def create_cluster(job_count, create_fields):
    """A job waits for all 8 nodes, 4 of which are idle for 100 s. `job_count` jobs are behind it."""
    cluster = Cluster(8)
    for index, (name, agent) in enumerate(cluster.agents.items()):
        agent.description = replace(DESCRIPTION, memory_mb=10_000 + 1000 * index, gpus=int(index < 4))
        cluster.connect_agent(name)
        cluster.send_report(name)
    cluster.submit_job(4, 100, gpus=1)
    cluster.submit_job(8, 100)
    for index in range(job_count):
        fields = {"nodes": 1, "walltime_s": 1000} | create_fields(index)
        spec = JobSpec(id=f"k{index}", command=COMMAND, **fields)
        cluster.scheduler.submit_job(spec, "user", cluster.now_s, is_admin=True)
    return cluster


@pytest.mark.parametrize(
    "create_fields",
    [
        lambda index: {"walltime_s": 1000 + index},
        lambda index: {"memory_mb": 1 + index},
        lambda index: {"nodes": 5, "walltime_s": 5000 - index},
        lambda index: {"gpus": 1, "walltime_s": 5000 - index},
    ],
    ids=["too_long", "distinct_memory", "too_large", "busy_gpu_nodes"],
)
def test_job_backfills_behind_many_that_cannot_start(create_fields):
    cluster = create_cluster(MAX_BACKFILL_DEPTH + 100, create_fields)
    job = cluster.submit_job(1, 10)
    cluster.advance_time(5)  # A long queue is planned less often.
    assert cluster.get_run(job).state == "running"


def test_distinct_memory_sizes_do_not_multiply_the_cost_of_a_plan():
    def measure_plan_s(create_fields):
        cluster = create_cluster(3000, create_fields)
        cluster.advance_time(0.1)
        start_s = time.process_time()
        compute_plan(cluster.scheduler.ledger, Scope.ALL)
        return time.process_time() - start_s

    equal_s = measure_plan_s(lambda _: {"memory_mb": 1})
    assert measure_plan_s(lambda index: {"memory_mb": 1 + 5 * index}) < 10 * equal_s + 0.3
