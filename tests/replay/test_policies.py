import dataclasses
import random

import msgspec
import pytest

from nodelease.simulation.replay.results import POLICY_TITLES
from nodelease.simulation.replay.runner import replay_scenario
from nodelease.simulation.replay.scenario import Parameters, create_scenario
from nodelease.simulation.replay.swf import Trace, TraceJob

DURATION_S = 36_000


def run_replay(policy, jobs, urgent_times_s=(), **options):
    parameters = Parameters(**{"node_count": 20, "pilot_count": 1, "headroom_node_count": 0, **options})
    scenario = create_scenario(Trace([TraceJob(*job) for job in jobs]), parameters)
    return replay_scenario(dataclasses.replace(scenario, urgent_times_s=list(urgent_times_s)), policy)


@pytest.mark.parametrize("policy", POLICY_TITLES)
def test_batch_waits_follow_backfill(policy):
    # The third job ends before the second can start, and the fourth would delay it.
    jobs = [(0, 1000, 1000, 15), (10, 500, 600, 20), (20, 100, 200, 5), (30, 100, 5000, 5)]
    result = run_replay(policy, jobs, pilot_count=0)
    assert result.batch_wait_percentiles_s[25::25] == pytest.approx([0, 0, 990, 1470], abs=0.1)
    assert result.utilization == pytest.approx((15 * 1000 + 5 * 100) / (20 * 1000), abs=1e-3)


def test_loans_fill_reserved_nodes_without_delaying_the_job():
    # The pilot starts on 4 nodes, and 10 become idle at 100 s while a job waits for the whole cluster.
    jobs = [(0, DURATION_S, DURATION_S, 6), (0, 100, 100, 10), (10, 60, 60, 20)]
    options = {"pilot_size_range": (4, 4), "pilot_walltime_s": DURATION_S}
    reclaim, loans = run_replay("reclaim", jobs, **options), run_replay("loans", jobs, **options)
    assert reclaim.usage["loaned_tasks"] == 0
    assert 0.49 < loans.usage["loaned_tasks"] < 0.5
    assert loans.batch_wait_percentiles_s[100] == pytest.approx(DURATION_S - 10, abs=0.1)
    # Only the pilot's own 4 nodes lose tasks, at its end. A probe finds them ended up to 0.1 s sooner.
    assert 0 <= (reclaim.killed_task_node_hours - loans.killed_task_node_hours) * 3600 <= 4 * 0.1

    with_headroom = run_replay("loans", jobs, headroom_node_count=9, headroom_limits_jobs=False, **options)
    assert 0.24 < with_headroom.usage["loaned_tasks"] < 0.25
    assert run_replay("loans", jobs, task_duration_s=DURATION_S, **options).usage["loaned_tasks"] == 0


def test_reclaim_loses_less_than_killing_the_pilot():
    jobs = [(0, DURATION_S, DURATION_S, 4)]
    options = {"pilot_size_range": (16, 16), "urgent_node_count": 2}
    kill, reclaim = (run_replay(policy, jobs, [3600], **options) for policy in ("kill", "reclaim"))
    assert (kill.urgent_refusal_count, reclaim.urgent_refusal_count) == (0, 0)
    assert (kill.killed_pilot_count, reclaim.killed_pilot_count) == (1, 0)
    assert kill.killed_pilot_node_hours == pytest.approx(16, abs=0.01)
    # A task is killed at half of its 120 s on average, and the scheduler chooses better than average.
    assert kill.urgent_waste_node_hours == pytest.approx(16 * 60 / 3600, rel=0.2)
    assert 0 < reclaim.urgent_waste_node_hours < 2 * 60 / 3600
    assert reclaim.utilization > max(0.99, kill.utilization)


@pytest.mark.parametrize("policy", POLICY_TITLES)
def test_infeasible_request_is_refused_and_kills_nothing(policy):
    jobs = [(0, DURATION_S, DURATION_S, 16)]
    result = run_replay(policy, jobs, [3600], pilot_size_range=(4, 4), urgent_node_count=5)
    assert (result.urgent_request_count, result.urgent_refusal_count) == (1, 1)
    assert (result.killed_pilot_count, result.urgent_waste_node_hours) == (0, 0)


@pytest.mark.parametrize("headroom_limits_jobs", [False, True])
@pytest.mark.parametrize("policy", POLICY_TITLES)
def test_random_workload_is_deterministic_and_never_exceeds_the_cluster(policy, headroom_limits_jobs):
    generator = random.Random(1)
    jobs = [
        TraceJob(1000 * index, generator.randint(1, 4000), 3000, generator.choice([1, 2, 4, 8, 16, 40]))
        for index in range(100)
    ]
    parameters = Parameters(
        node_count=40,
        pilot_walltime_s=7200,
        urgent_requests_per_day=20,
        headroom_limits_jobs=headroom_limits_jobs,
    )
    scenario = create_scenario(Trace(jobs), parameters)
    result = replay_scenario(scenario, policy)
    assert max(map(sum, zip(*result.usage_by_interval.values(), strict=True))) <= 1.001
    assert result.max_urgent_start_delay_s < parameters.urgent_deadline_s
    assert result.usage["batch"] <= scenario.summary.batch_load
    assert msgspec.json.encode(replay_scenario(scenario, policy)) == msgspec.json.encode(result)
