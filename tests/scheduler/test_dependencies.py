"""Jobs that wait for other runs, and arrays, on virtual time. Each runs with and without failovers."""

import random

import pytest

from nodelease.protocol.errors import ConflictError, InvalidInputError, RefusedError
from nodelease.protocol.node import RevokedLog
from nodelease.protocol.resources import JobSpec
from nodelease.scheduler.owners import dependencies
from nodelease.scheduler.owners.dependencies import MAX_ARRAY_SIZE
from nodelease.scheduler.owners.run_ends import end_restored_demands
from tests.scheduler.harness import COMMAND, Cluster
from tests.scheduler.test_supervision import SupervisedCluster, report_pending_exit


class FailoverCluster(Cluster):
    def finish_run(self, run_id, exit_code=0):
        self.elect_leader()
        super().finish_run(run_id, exit_code)
        self.elect_leader()


@pytest.fixture(params=[Cluster, FailoverCluster])
def create_cluster(request):
    return request.param


def list_states(cluster, *run_ids):
    return [cluster.get_run(run_id).state for run_id in run_ids]


def cancel_job(cluster, job_id):
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("job", job_id), cluster.now_s)
    cluster.advance_time(0.1)


def test_job_starts_when_all_its_dependencies_have_succeeded(create_cluster):
    cluster = create_cluster(4)
    request, job = cluster.request_urgent(1), cluster.submit_job(1, 100)
    dependent = cluster.submit_job(1, 100, after=(f"urgent:{request}", f"JOB:{job}", f"job:{job}"))
    cluster.finish_run(request)
    assert cluster.get_run(dependent).reason == f"it waits for the success of job:{job}"
    assert list_states(cluster, dependent) == ["queued"]
    cluster.finish_run(job)
    later = cluster.submit_job(1, 100, after=(f"job:{job}",))
    assert list_states(cluster, dependent, later) == ["running"] * 2


def test_blocked_job_holds_no_place_in_the_plan(create_cluster):
    cluster = create_cluster(4)
    first = cluster.submit_job(1, 100)
    blocked = cluster.submit_job(4, 100, after=(f"job:{first}",), priority=10)
    cluster.elect_leader()
    long = cluster.submit_job(3, 10_000)  # It would delay `blocked`, if that were planned.
    job = cluster.get_run(blocked)
    assert (job.planned_start_time, job.reserved_nodes, list_states(cluster, long)) == (None, [], ["running"])


@pytest.mark.parametrize("state", ["failed", "cancelled"])
def test_failure_ends_the_dependents_with_its_reason(create_cluster, state):
    cluster = create_cluster(4)
    first, other = cluster.submit_job(1, 100), cluster.submit_job(1, 100)
    second = cluster.submit_job(1, 100, after=(f"job:{other}", f"job:{first}"))
    array = cluster.submit_job(1, 100, after=(f"job:{second}",), array="1-2")
    cluster.finish_run(first, 3) if state == "failed" else cancel_job(cluster, first)
    late = cluster.submit_job(1, 100, after=(f"job:{first}",))
    cluster.finish_run(other)
    assert [
        (job.state, job.reason, job.nodes) for job in map(cluster.get_run, (second, late, f"{array}_2"))
    ] == [
        *[("failed", f"its dependency job:{first} has ended as {state}", [])] * 2,
        ("failed", f"its dependency job:{second} has ended as failed", []),
    ]


@pytest.mark.parametrize("exit_code", [0, 3])
@pytest.mark.parametrize("is_late", [False, True])
def test_condition_selects_the_ends_that_start_a_job(create_cluster, exit_code, is_late):
    cluster = create_cluster(8)
    first = cluster.submit_job(1, 100)
    if is_late:
        cluster.finish_run(first, exit_code)
    jobs = [cluster.submit_job(1, 100, after=(f"{each}job:{first}",)) for each in ("", "NOTOK:", "any:")]
    jobs += [cluster.submit_job(1, 100, after=(f"any:job:{job}",)) for job in jobs[:2]]
    jobs.append(cluster.submit_job(1, 100, after=(f"job:{first}", f"notok:job:{first}")))
    if not is_late:
        assert cluster.get_run(jobs[2]).reason == f"it waits for the end of job:{first}"
        cluster.finish_run(first, exit_code)
    order = -1 if exit_code else 1
    expected_states = [*["running", "failed"][::order], "running", *["queued", "running"][::order], "failed"]
    assert list_states(cluster, *jobs) == expected_states


@pytest.mark.parametrize("array", [None, "1"])
@pytest.mark.parametrize("has_failover", [False, True])
def test_dependent_waits_for_the_sync_of_the_log(array, has_failover):
    cluster = SupervisedCluster(3)
    first = cluster.submit_job(1, 100, array=array)
    early = cluster.submit_job(1, 100, after=(f"job:{first}",))
    [name] = cluster.get_run(f"{first}_1" if array else first).nodes
    epoch = report_pending_exit(cluster, name, 0).epoch
    late = cluster.submit_job(1, 100, after=(f"job:{first}",))
    if has_failover:
        cluster.elect_leader()
    assert list_states(cluster, first, early, late) == ["running", "queued", "queued"]
    cluster.agents[name].revoked_logs = (RevokedLog(epoch, False, ""),)
    cluster.send_report(name)
    cluster.advance_time(1)
    assert list_states(cluster, first, early, late) == ["succeeded", "running", "running"]


@pytest.mark.parametrize("array", [None, "1-2"])
@pytest.mark.parametrize("leaves_history", [False, True])
def test_job_after_any_end_waits_until_the_cancelled_ranks_are_dead(array, leaves_history):
    cluster = Cluster(3, history_record_count=4)
    first = cluster.submit_job(1, 100, array=array)
    early = cluster.submit_job(1, 100, after=(f"any:job:{first}",))
    [name] = cluster.get_run(f"{first}_1" if array else first).nodes
    cluster.agents[name].has_unkillable_process = True
    cancel_job(cluster, first)
    late = cluster.submit_job(1, 100, after=(f"any:job:{first}",))
    cluster.elect_leader()
    assert list_states(cluster, early, late) == ["queued"] * 2
    for _ in range(4 * leaves_history):
        cancel_job(cluster, cluster.submit_job(3, 100))
    cluster.elect_leader()
    cluster.agents[name].has_unkillable_process = False
    cluster.send_report(name)
    cluster.advance_time(1)
    assert list_states(cluster, early, late) == ["running"] * 2


def test_restore_leaves_the_running_jobs_of_an_array():
    cluster = Cluster(2)
    array = cluster.submit_job(1, 100, array="1-3%1")
    cleanup = cluster.submit_job(1, 100, after=(f"any:job:{array}",))
    end_restored_demands(cluster.scheduler.ledger)
    cluster.advance_time(1)
    assert list_states(cluster, f"{array}_1", f"{array}_2", cleanup) == ["running", "failed", "failed"]
    cluster.finish_run(f"{array}_1")
    job = cluster.get_run(array)
    assert (job.state, job.array_counts) == ("failed", {"failed": 2, "succeeded": 1})


def test_long_chain_ends_in_one_step_beyond_the_history():
    cluster = Cluster(1, history_record_count=10)
    for index in range(3000):
        after = (f"job:j{index - 1}",) if index else ()
        spec = JobSpec(id=f"j{index}", nodes=1, walltime_s=100, command=COMMAND, after=after)
        cluster.scheduler.submit_job(spec, "user", cluster.now_s)
    cluster.advance_time(30)
    cluster.finish_run("j0", 1)
    cluster.elect_leader()
    assert not cluster.scheduler.ledger.open_runs
    assert cluster.get_run("j2999").reason == "its dependency job:j2998 has ended as failed"
    late = cluster.submit_job(1, 100, after=("job:j2900",))  # Only its summary remains.
    assert cluster.get_run(late).reason == "its dependency job:j2900 has ended as failed"


def test_long_chain_of_arrays_ends_in_one_step():
    cluster = Cluster(1)
    previous_id = first_id = cluster.submit_job(1, 100)
    for index in range(400):
        fields = {"id": f"a{index}", "array": "1", "after": (f"job:{previous_id}",)}
        spec = JobSpec(nodes=1, walltime_s=100, command=COMMAND, **fields)
        cluster.scheduler.submit_job(spec, "user", cluster.now_s)
        previous_id = f"a{index}_1"
    cluster.finish_run(first_id, 1)
    assert not cluster.scheduler.ledger.open_runs and list_states(cluster, previous_id) == ["failed"]


def test_dependencies_are_parsed_only_at_the_submission_and_are_limited(monkeypatch):
    cluster = Cluster(1)
    first_id = cluster.submit_job(1, 100)
    array_id = cluster.submit_job(1, 100, array="1-10", after=(f"job:{first_id}",))
    after = tuple(f"any:job:{array_id}_{index}" for index in range(1, 11))
    monkeypatch.setattr(dependencies, "MAX_USER_BLOCKER_COUNT", 29)
    job_ids = [cluster.submit_job(1, 100, after=after) for _ in range(2)]
    with pytest.raises(RefusedError, match="30 dependencies, above MAX_USER_BLOCKER_COUNT=29"):
        cluster.submit_job(1, 100, after=after)
    monkeypatch.setattr(dependencies, "_parse_dependency", None)
    cluster.finish_run(first_id, 1)
    assert list_states(cluster, *job_ids) == ["running", "queued"]


@pytest.mark.parametrize("has_ended", [False, True])
def test_repeated_and_met_dependencies_count_against_the_limit(monkeypatch, has_ended):
    cluster = Cluster(1)
    after = (f"job:{(first_id := cluster.submit_job(1, 100))}",) * 10
    if has_ended:
        cluster.finish_run(first_id)
    monkeypatch.setattr(dependencies, "MAX_USER_BLOCKER_COUNT", 19)
    cluster.submit_job(1, 100, after=after)
    with pytest.raises(RefusedError, match="20 dependencies"):
        cluster.submit_job(1, 100, after=after)


@pytest.mark.parametrize("array", ["1-2%1", "1-2%\x1f1"])  # `str.strip` removes that character, `int` not.
def test_release_of_an_array_parses_only_its_limit(monkeypatch, array):
    cluster = Cluster(2)
    first_id = cluster.submit_job(1, 100)
    array_id = cluster.submit_job(1, 100, array=array, after=(f"job:{first_id}",))
    monkeypatch.setattr(dependencies, "parse_array", None)
    cluster.finish_run(first_id)
    assert list_states(cluster, f"{array_id}_1", f"{array_id}_2") == ["running", "queued"]


def test_array_runs_its_jobs_within_its_limit(create_cluster):
    cluster = create_cluster(4)
    array = cluster.submit_job(1, 100, array="9-11,2%2")
    dependent = cluster.submit_job(1, 100, after=(f"job:{array}",))
    elements = [f"{array}_{index}" for index in (2, 9, 10, 11)]
    assert list_states(cluster, array, *elements) == ["running"] * 3 + ["queued"] * 2
    cluster.finish_run(elements[1])
    assert cluster.get_run(array).array_counts == {"succeeded": 1, "running": 2, "queued": 1}
    command = cluster.agents[cluster.get_run(elements[2]).nodes[0]].grant.rank_command.command
    assert (command.argv, command.environment["NODELEASE_ARRAY_INDEX"]) == (COMMAND.argv, "10")
    for index in (0, 2, 3):
        assert list_states(cluster, dependent) == ["queued"]
        cluster.finish_run(elements[index])
    assert list_states(cluster, array, dependent) == ["succeeded", "running"]


def test_array_fails_after_its_other_jobs_have_run(create_cluster):
    cluster = create_cluster(1)
    array = cluster.submit_job(1, 100, array="1-3%1")
    cluster.finish_run(f"{array}_1", 5)
    cancel_job(cluster, f"{array}_3")
    cluster.finish_run(f"{array}_2")
    job = cluster.get_run(array)
    assert (job.state, job.array_counts) == ("failed", {"failed": 1, "cancelled": 1, "succeeded": 1})
    assert job.reason.startswith(f"2 of 3 jobs have not succeeded; {array}_1 has ended as failed: rank 0")


def test_cancelled_array_counts_a_job_as_running_until_its_node_is_empty():
    cluster = Cluster(1)
    array = cluster.submit_job(1, 100, array="1-2")
    cluster.agents["n00"].has_unkillable_process = True
    cancel_job(cluster, array)
    cluster.elect_leader()
    assert cluster.get_run(array).array_counts == {"running": 1, "cancelled": 1}
    cluster.agents["n00"].has_unkillable_process = False
    cluster.send_report("n00")
    assert cluster.get_run(array).array_counts == {"cancelled": 2}


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"after": ("j1",)}, "not of the form job:ID"),
        ({"after": ("pilot:j1",)}, "not of the form job:ID"),
        ({"after": ("urgent:j1",)}, "names no run"),
        ({"after": ("job:j2",)}, "names no run"),  # Its own id.
        ({"after": ("job:j1@other",), "is_admin": False}, "needs an administrator"),
        ({"after": ("job:j1" + " " * 200,)}, "MAX_REFERENCE_BYTES"),
        ({"array": "3-1"}, "empty range"),
        ({"array": ""}, "not a range"),
        ({"array": "1-3%0"}, "invalid limit"),
        ({"array": f"0-{MAX_ARRAY_SIZE}"}, "MAX_ARRAY_SIZE"),
    ],
)
def test_invalid_submission_changes_nothing(fields, message):
    cluster = Cluster(1)
    cluster.submit_job(1, 100)
    with pytest.raises(InvalidInputError, match=message):
        cluster.submit_job(1, 100, **fields)
    assert list(cluster.scheduler.ledger.runs) == ["job:j1"]


def test_array_is_one_submission():
    cluster = Cluster(1)

    def submit_job(job_id, array=None):
        spec = JobSpec(id=job_id, nodes=1, walltime_s=100, command=COMMAND, array=array)
        return cluster.scheduler.submit_job(spec, "user", cluster.now_s)

    assert submit_job("a", "1-2") is submit_job("a", "1-2")
    submit_job("b_2")
    for job_id, array in (("a", "1-3"), ("a_1", None), ("b", "1-2")):
        with pytest.raises(ConflictError):
            submit_job(job_id, array)
    assert list(cluster.scheduler.ledger.runs) == ["job:a", "job:a_1", "job:a_2", "job:b_2"]


@pytest.mark.parametrize("seed", range(30))
def test_random_graph_runs_exactly_the_jobs_whose_dependencies_succeed(seed):
    """The agents' grants tell what has run."""
    generator, cluster = random.Random(seed), Cluster(3)
    dependencies, elements, succeeded, started, cancelled = {}, {}, set(), set(), set()

    def has_succeeded(job_id):
        return succeeded.issuperset(elements[job_id])

    def finish_random_job():
        running = sorted({agent.grant.owner[4:] for agent in cluster.agents.values() if agent.grant})
        for job_id in running:
            assert all(map(has_succeeded, dependencies[job_id.partition("_")[0]]))
        started.update(running)
        if running:
            job_id, exit_code = generator.choice(running), int(generator.random() < 0.1)
            cluster.finish_run(job_id, exit_code)
            succeeded.update([] if exit_code else [job_id])
        return bool(running)

    for _ in range(25):
        after = generator.sample(sorted(dependencies), min(len(dependencies), generator.randrange(3)))
        array = generator.choice([None, None, "1-3", "1-3%1"])
        job_id = cluster.submit_job(1, 1000, after=tuple(f"job:{each}" for each in after), array=array)
        dependencies[job_id] = after
        elements[job_id] = [f"{job_id}_{index}" for index in (1, 2, 3)] if array else [job_id]
        if generator.random() < 0.3:
            cluster.elect_leader()
        if generator.random() < 0.05:
            cancel_job(cluster, victim := generator.choice(sorted(dependencies)))
            cancelled.add(victim)
        if generator.random() < 0.5:
            finish_random_job()
    while finish_random_job():
        pass
    assert not cluster.scheduler.ledger.open_runs
    for job_id, after in dependencies.items():
        assert (cluster.get_run(job_id).state == "succeeded") == has_succeeded(job_id)
        if job_id not in cancelled and all(map(has_succeeded, after)):
            assert started.issuperset(elements[job_id])
