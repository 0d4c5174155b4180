"""Whose run an id names, and what remains of a run after its end."""

import pytest

from nodelease.protocol.errors import ConflictError, ExpiredError, NotFoundError
from nodelease.protocol.message import Command
from nodelease.protocol.resources import JobSpec
from nodelease.scheduler.records import LEDGER_PREFIX, RunSummaryRecord, decode_records
from tests.scheduler.harness import COMMAND, Cluster


def submit_job(cluster, job_id, user, command=COMMAND):
    spec = JobSpec(id=job_id, nodes=1, walltime_s=60, command=command)
    run = cluster.scheduler.submit_job(spec, user, cluster.now_s)
    cluster.advance_time(0)
    return run


def run_and_cancel(cluster, job_id, user, command=COMMAND):
    cluster.scheduler.cancel_run(submit_job(cluster, job_id, user, command), cluster.now_s)
    cluster.advance_time(0)


def test_each_user_has_their_own_ids():
    cluster = Cluster(3)
    for user in ("alice", "bob"):
        submit_job(cluster, "scan", user, Command((user,)))
    cluster.elect_leader()
    for user in ("alice", "bob"):
        run = cluster.scheduler.get_run("job", "scan", user)
        assert run.record.spec.command.argv == (user,)
        assert submit_job(cluster, "scan", user, Command((user,))) is run
        assert cluster.scheduler.get_run("job", f"scan@{user}", "admin") is run
    assert sorted(agent.grant.owner for agent in cluster.agents.values() if agent.grant) == [
        "job:scan",
        "job:scan@bob",
    ]
    with pytest.raises(ConflictError, match="write scan@USER"):
        cluster.scheduler.get_run("job", "scan", "admin")
    with pytest.raises(NotFoundError):
        cluster.scheduler.get_run("job", "scan@carol", "admin")


def test_run_that_has_left_the_history_is_reported_and_not_repeated():
    cluster = Cluster(1, history_record_count=2)
    for job_id in ("scan", "later1", "later2"):
        run_and_cancel(cluster, job_id, "alice")
    cluster.elect_leader()
    for caller in ("alice", "admin"):
        with pytest.raises(ExpiredError, match="state='cancelled'"):
            cluster.scheduler.get_run("job", "scan", caller)
    with pytest.raises(ExpiredError, match="use a new id"):
        submit_job(cluster, "scan", "alice")
    with pytest.raises(NotFoundError, match=r"does not exist$"):
        cluster.scheduler.get_run("job", "never", "alice")
    assert submit_job(cluster, "scan", "alice", Command(("other",))).record.state != "cancelled"


def test_summaries_are_bounded_and_hidden_from_older_releases():
    cluster = Cluster(1, history_record_count=2)
    for index in range(400):
        run_and_cancel(cluster, f"j{index}", "alice")
    records = [record for record in decode_records(cluster.store) if isinstance(record, RunSummaryRecord)]
    assert 50 <= sum(len(record.summaries) for record in records) <= 150
    assert not any(record.key.startswith(LEDGER_PREFIX) for record in records)
    with pytest.raises(NotFoundError, match="unless it ended before the latest"):
        cluster.scheduler.get_run("job", "j0", "alice")


def test_retry_of_a_run_without_a_summary_starts_nothing(monkeypatch):
    monkeypatch.setattr("nodelease.scheduler.owners.run_history.DIGESTS_PER_RECORD", 100, raising=False)
    cluster = Cluster(1, history_record_count=2)
    for index in range(400):
        run_and_cancel(cluster, f"j{index}", "alice")
        if index % 90 == 0:
            cluster.elect_leader()
    for index in range(398):
        with pytest.raises(ExpiredError, match="use a new id"):
            submit_job(cluster, f"j{index}", "alice")
    assert submit_job(cluster, "j0", "bob").record.state != "cancelled"
    assert submit_job(cluster, "j1", "alice", Command(("other",))).record.state == "queued"


def test_ended_run_keeps_no_environment_and_still_recognizes_its_retry():
    cluster = Cluster(1)
    command = Command(("fit", "x" * 100_000), environment={"TOKEN": "hunter2"})
    run_and_cancel(cluster, "scan", "alice", command)
    cluster.elect_leader()
    stored = b"".join(cluster.store.values())
    assert b"hunter2" not in stored and len(stored) < 10_000
    assert submit_job(cluster, "scan", "alice", command).record.state == "cancelled"
    with pytest.raises(ConflictError, match="other content"):
        submit_job(cluster, "scan", "alice", Command(command.argv))
