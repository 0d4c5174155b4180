"""The benchmarks' check of attempts on different machines, with real probes, a forwarder and a collector."""

import os
import socket
import subprocess
import sys
import time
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
print(flush=True)
run_daemon(Forwarder(evidence, ["n1"], sys.argv[1]).run)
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


def test_only_the_attempt_that_outlives_its_successors_start_overlaps(tmp_path, monkeypatch, start_process):
    monkeypatch.syspath_prepend(BENCHMARK_DIRECTORY)
    from evidence_stream import OBSERVATIONS_FILE_NAME, check_remote_attempts

    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    collected, node_directory = Evidence(tmp_path / "collected", ["n1", "n2"]), tmp_path / "node"
    for script, directory in ((COLLECTOR, collected.directory), (FORWARDER, node_directory)):
        command = [sys.executable, "-c", f"import sys\n{script}", address, directory]
        forwarder = start_process(command, cwd=BENCHMARK_DIRECTORY)
    forwarder.stdout.readline()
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
    time.sleep(3)
    probes[1].kill()
    path = collected.directory / OBSERVATIONS_FILE_NAME
    wait_until(lambda: path.read_bytes().count(b"\n") == 2, 60, "both observations")
    collected.read_new_records()
    (violation,) = check_remote_attempts(collected)
    assert "task_id=2" in violation.detail
    collected.close()
