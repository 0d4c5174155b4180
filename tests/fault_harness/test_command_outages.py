"""Outages that outlast a command's walltime, from the commit of its grant or from its start."""

import contextlib
import os
import time

import pytest

from nodelease import Client
from nodelease.verify.waiting import start_thread, wait_until
from tests.fault_harness.faults import RECOVERY_TIMEOUT_S, create_fault
from tests.fault_harness.promises.record import Record

WALLTIME_S, DEADLINE_S = 2.0, 90.0
# The agent ends a grant 0.1 s early, and the recorder needs time to load and writes a line each 30 ms.
MIN_DURATION_S = WALLTIME_S - 0.35
MAX_DURATION_S = WALLTIME_S + 1.0
# The leader keeps its term in the shorter outage of each kind, and loses it in the longer one.
OUTAGES = [("store_stall", 2.5), ("store_stall", 6.0), ("cut_from_nodes", 4.0), ("cut_from_nodes", 15.0)]
# The leader reads the FIFO to its end before it commits the grant.
COMMIT_PATCH = """import sys
if any(argument.startswith("scheduler") for argument in sys.orig_argv):
    from nodelease.scheduler.owners import runs
    track_ranks = runs._track_ranks
    def wait_and_track_ranks(ledger, run):
        if os.path.exists({path!r}):
            with open({path!r}) as fifo:
                fifo.read()
        track_ranks(ledger, run)
    runs._track_ranks = wait_and_track_ranks
"""


@pytest.fixture
def record(tmp_path):
    (tmp_path / "record" / "nodes").mkdir(parents=True)
    return Record(tmp_path / "record", has_hook=False)


def prepare_outage(cluster, kind):
    """Return a context manager, whose entry is quick enough for the leader to keep its term."""
    role, fault_kind = ("store", "stop") if kind == "store_stall" else ("scheduler", kind)
    return create_fault(cluster, [p for p in cluster.list_processes() if p.role == role], fault_kind)


def run_command(cluster, record, kind, duration_s):
    """Run the recorder on two nodes, and return the ended run."""
    command = record.create_command(f"{kind}:a", "a", duration_s)
    with Client(cluster.client_config_path, timeout_s=RECOVERY_TIMEOUT_S) as client:
        options = {"id": "a", "nodes": 2, "walltime_s": WALLTIME_S}
        if kind == "job":
            return client.wait_for_job(client.submit_job(command, **options).id, timeout_s=DEADLINE_S)
        assert client.request_urgent(command, deadline_s=DEADLINE_S, **options).status == "granted"
        return client.wait_for_urgent("a", timeout_s=DEADLINE_S)


@pytest.mark.parametrize(
    ("kind", "outage_kind", "outage_s"), [*(("urgent", *outage) for outage in OUTAGES), ("job", *OUTAGES[2])]
)
@pytest.mark.cores(4)
def test_delayed_grant_gets_its_whole_walltime(
    start_routed_cluster, patch_daemons, record, tmp_path, kind, outage_kind, outage_s
):
    os.mkfifo(fifo_path := tmp_path / "commit")
    patch_daemons(COMMIT_PATCH.format(path=str(fifo_path)))
    cluster = start_routed_cluster(2, 1, replicas=1)
    outage = prepare_outage(cluster, outage_kind)
    run = start_thread(lambda: run_command(cluster, record, kind, 3600))
    with contextlib.ExitStack() as stack:
        with fifo_path.open("w"):
            fifo_path.unlink()
            stack.enter_context(outage)
        commit_time = time.time()
        time.sleep(outage_s)

    assert [rank.state for rank in run.result().ranks] == ["timed_out"] * 2
    time.sleep(MAX_DURATION_S - WALLTIME_S)  # A process that outlives the report would still write.
    record.load_executions()
    assert sorted(execution.node for execution in record.executions) == sorted(run.result().nodes)
    for execution in record.executions:
        assert execution.start_time > commit_time + WALLTIME_S
        assert MIN_DURATION_S < execution.last_time - execution.start_time < MAX_DURATION_S


@pytest.mark.parametrize(("outage_kind", "outage_s"), OUTAGES[:3])
@pytest.mark.cores(4)
def test_exit_during_an_outage_is_reported(start_routed_cluster, record, outage_kind, outage_s):
    cluster = start_routed_cluster(2, 1, replicas=1)
    outage = prepare_outage(cluster, outage_kind)
    run = start_thread(lambda: run_command(cluster, record, "urgent", WALLTIME_S / 2))
    wait_until(lambda: len(os.listdir(record.directory / "nodes")) == 2, RECOVERY_TIMEOUT_S, "both ranks")
    time.sleep(0.2)  # For the reports of the starts.
    with outage:
        time.sleep(outage_s)

    assert [(rank.state, rank.exit_code) for rank in run.result().ranks] == [("exited", 0)] * 2
