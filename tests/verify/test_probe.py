"""The probe's evidence, from real probe processes without a cluster."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from nodelease.protocol.clock import read_clock_s
from nodelease.verify.checker import check_gate
from nodelease.verify.evidence import CLOCK_RESOLUTION_S, Evidence
from nodelease.verify.history import History
from nodelease.verify.waiting import wait_until


def list_probe_pids(evidence, file_name="nodes"):
    """Return the other processes that have a file under `file_name` of the evidence directory open."""
    pids = set()
    for process_directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            paths = [path.readlink() for path in (process_directory / "fd").iterdir()]
            if any(path.is_relative_to(evidence.directory / file_name) for path in paths):
                pids.add(int(process_directory.name))
    return pids - {os.getpid()}


@pytest.fixture
def evidence(tmp_path):
    evidence = Evidence(tmp_path / "evidence dir", ["n1", "n2"])
    yield evidence
    for pid in list_probe_pids(evidence):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    evidence.close()


def start_probe(evidence, owner, epoch, task_id, *, node="n1", attempt=1, duration_s=60.0, variant="plain"):
    environment = {
        "NODELEASE_NODE": node,
        "NODELEASE_OWNER": owner,
        "NODELEASE_EPOCH": str(epoch),
        "NODELEASE_TASK_ID": str(task_id),
        "NODELEASE_ATTEMPT": str(attempt),
    }
    command = evidence.create_command(owner, duration_s, variant)
    return subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)


def start_waiting_probe(evidence, *arguments, **options):
    process = start_probe(evidence, *arguments, **options)
    wait_until(lambda: process.pid in list_probe_pids(evidence, "wakeup"), 30, "the probe to wait")
    return process


def get_violation_kinds(evidence):
    return {violation.kind for violation in check_gate(evidence, History()).violations}


def test_sequential_owners_with_concurrent_tasks_pass(evidence):
    for epoch, owner in enumerate(["pilot:a", "pilot:long-name", "pilot:a"] * 3):
        processes = [
            start_probe(evidence, owner, epoch, 10 * epoch + slot, duration_s=0.01) for slot in range(7)
        ]
        assert [process.wait() for process in processes] == [0] * 7
    assert get_violation_kinds(evidence) == set()
    assert [execution.exit_code for execution in evidence.executions] == [0] * 63


def test_groups_of_nodes_append_to_separate_files(tmp_path):
    nodes = ["n1", "n2", "n3"]
    with contextlib.closing(Evidence(tmp_path / "evidence", nodes, nodes_per_file=2)) as evidence:
        for task_id, node in enumerate(nodes * 2):
            assert start_probe(evidence, "pilot:a", 1, task_id, node=node, duration_s=0.01).wait() == 0
            evidence.read_new_records()
    assert [(each.node, each.exit_code) for each in evidence.executions] == [(node, 0) for node in nodes * 2]
    line_counts = {path.name: path.read_text().count("\n") for path in evidence.directory.glob("records*")}
    assert line_counts == {"records.jsonl": 8, "records.1.jsonl": 4}


def test_records_use_the_clock_of_clients(evidence):
    before_s = read_clock_s()
    assert start_probe(evidence, "pilot:a", 1, 1, duration_s=0.2, variant="fails").wait() == 3
    evidence.read_new_records()
    [execution] = evidence.executions
    assert before_s - CLOCK_RESOLUTION_S <= execution.started_at_s
    assert execution.started_at_s + 0.2 - 2 * CLOCK_RESOLUTION_S <= execution.ended_at_s <= read_clock_s()


def test_stopped_process_of_previous_owner_is_an_overlap(evidence):
    start_waiting_probe(evidence, "pilot:a", 1, 1).send_signal(signal.SIGSTOP)
    start_probe(evidence, "pilot:b", 2, 1, duration_s=0).wait()
    assert get_violation_kinds(evidence) == {"overlap"}


def test_daemon_of_previous_owner_is_an_overlap(evidence):
    start_probe(evidence, "pilot:a", 1, 1, duration_s=0, variant="leaves_daemon").wait()
    assert evidence.is_ownership_alive("n1", "pilot:a", 1)
    start_probe(evidence, "pilot:b", 2, 1, duration_s=0).wait()
    assert get_violation_kinds(evidence) == {"overlap"}
    assert not evidence.is_ownership_alive("n1", "pilot:b", 2)


def test_old_epoch_on_an_empty_node_is_a_stale_launch(evidence):
    start_probe(evidence, "pilot:a", 3, 1, duration_s=0).wait()
    start_probe(evidence, "pilot:a", 1, 2, duration_s=0).wait()
    assert "stale_launch" in get_violation_kinds(evidence)


def test_attempts_on_two_nodes_are_concurrent(evidence):
    start_waiting_probe(evidence, "pilot:a", 1, 1)
    start_probe(evidence, "pilot:a", 1, 1, node="n2", attempt=2, duration_s=0).wait()
    assert get_violation_kinds(evidence) == {"concurrent_attempts"}


def test_variant_exits_zero_on_sigterm_without_end_record(evidence):
    process = start_waiting_probe(evidence, "pilot:a", 1, 1, variant="exits_on_sigterm")
    time.sleep(0.1)
    process.terminate()
    assert process.wait(30) == 0
    evidence.read_new_records()
    assert [record.kind for record in evidence.records] == ["start", "signal"]


def test_variant_ignores_sigterm_until_probes_are_finished(evidence):
    process = start_waiting_probe(evidence, "pilot:a", 1, 1, variant="ignores_sigterm")
    process.terminate()
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(0.5)
    evidence.finish_probes()
    assert process.wait(30) == 0
    evidence.read_new_records()
    assert [record.kind for record in evidence.records] == ["start", "signal", "end"]
