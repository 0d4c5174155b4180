"""The benchmarks' check of attempts on different machines, with real probes, a forwarder and a collector."""

import os
import signal
import socket
import subprocess
import sys
import threading
from pathlib import Path

import msgspec
import pytest

from nodelease.protocol.clock import read_clock_s
from nodelease.verify.evidence import Evidence, Record
from nodelease.verify.waiting import wait_until

BENCHMARK_DIRECTORY = Path(__file__).parents[2] / "benchmarks"
OWNER = "pilot:a"
FORWARDER = """
from evidence_stream import *
evidence = Evidence(Path(sys.argv[2]), ["n1"])
class ReportingForwarder(Forwarder):
    async def _observe_locks(self):
        started_at_s = read_clock_s()
        await super()._observe_locks()
        print(started_at_s, flush=True)
print(flush=True)
run_daemon(ReportingForwarder(evidence, ["n1"], sys.argv[1]).run)
"""
COLLECTOR = "from evidence_stream import *; run_collector(sys.argv[1], Path(sys.argv[2]))"


@pytest.fixture
def start_process():
    processes = []

    def start(command, **options):
        processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, **options))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.communicate()


@pytest.fixture
def stream(tmp_path, monkeypatch, start_process):
    """The collector's evidence, the forwarder's directory and the forwarder's process."""
    monkeypatch.syspath_prepend(BENCHMARK_DIRECTORY)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    collected, node_directory = Evidence(tmp_path / "collected", ["n1", "n2"]), tmp_path / "node"
    for script, directory in ((COLLECTOR, collected.directory), (FORWARDER, node_directory)):
        command = [sys.executable, "-c", f"import sys\n{script}", address, directory]
        forwarder = start_process(command, cwd=BENCHMARK_DIRECTORY)
    forwarder.stdout.readline()
    yield collected, node_directory, forwarder
    collected.close()


def test_verdict_waits_for_the_last_records_of_a_stalled_forwarder(stream):
    from evidence_stream import wait_for_last_records

    collected, node_directory, forwarder = stream

    def append_start(task_id):
        record = Record("start", read_clock_s(), "n1", OWNER, 1, task_id, 1, OWNER)
        with (node_directory / "records.jsonl").open("ab") as file:
            file.write(msgspec.json.Encoder().encode_lines([record]))

    append_start(1)
    wait_until(lambda: collected.read_new_records() or collected.executions, 60, "the first start")
    forwarder.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, forwarder.pid, os.WSTOPPED)
    append_start(2)
    threading.Timer(3, forwarder.send_signal, [signal.SIGCONT]).start()
    wait_for_last_records(collected.directory)
    collected.read_new_records()
    assert len(collected.executions) == 2


def test_only_the_attempt_that_outlives_its_successors_start_overlaps(stream, start_process):
    from evidence_stream import OBSERVATIONS_FILE_NAME, check_remote_attempts

    collected, node_directory, forwarder = stream
    command = [
        a.replace(str(collected.directory), str(node_directory)) for a in collected.create_command(OWNER, 600)
    ]
    environment = {**os.environ, "NODELEASE_NODE": "n1", "NODELEASE_EPOCH": "1", "NODELEASE_OWNER": OWNER}
    probes = [start_process(command, env={**environment, "NODELEASE_TASK_ID": str(id)}) for id in (1, 2)]
    wait_until(lambda: collected.read_new_records() or len(collected.executions) == 2, 60, "the starts")

    probes[0].kill()  # The other task of its ownership lives on.
    probes[0].wait()
    successors = [Record("start", read_clock_s(), "n2", OWNER, 2, task_id, 2, OWNER) for task_id in (1, 2)]
    with (collected.directory / "records.jsonl").open("ab") as file:
        file.write(msgspec.json.Encoder().encode_lines(successors))
    next(line for line in forwarder.stdout if float(line) > successors[-1].time_s + 2)
    probes[1].kill()
    path = collected.directory / OBSERVATIONS_FILE_NAME
    wait_until(lambda: path.read_bytes().count(b"\n") == 2, 60, "both observations")
    collected.read_new_records()
    (violation,) = check_remote_attempts(collected)
    assert "task_id=2" in violation.detail
