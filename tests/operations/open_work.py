"""Runs, a loan, reservations and a token that are older than an upgrade. The former release runs this script.

It prints `READY_LINE` before each stage, and reads a line after it: first the head machines, then the agents.
"""

import contextlib
import re
import sys
import threading
import time
from pathlib import Path

from nodelease import Client
from nodelease.verify.waiting import start_thread, wait_until
from nodelease.verify.workload import Workload

NODE_COUNT = 8  # One for each of two runs, three for the pilots, and three that wait for a job.
TIMEOUT_S = 120
MAX_LOAN_S = 180  # The job waits for the return. A third of it passes between two extensions.
READY_LINE = "ready\n"


def wait_for_stage():
    print(READY_LINE, end="", flush=True)
    assert sys.stdin.readline()


def list_loaned_nodes(client):
    return {(node.name, node.epoch) for node in client.list_nodes() if node.return_time}


def read_records(client):
    tokens = [(token.id, token.user, token.role) for token in client.list_tokens()]
    return tokens, [(each.name, each.state, each.node_count) for each in client.list_reservations()]


def write_viewer_config(client, config_path):
    line = f'token = "{client.create_token("nobody", "viewer")[0]}"'
    text, count = re.subn(r"(?m)^token = .*", line, config_path.read_text())
    assert count == 1
    (path := config_path.with_name("viewer.toml")).write_text(text)
    return path


def start_work(workload, release_path):
    client = workload.client
    command = ["sh", "-c", 'echo start; until [ -e "$0" ]; do sleep 0.1; done; echo end', str(release_path)]
    client.submit_job(command, id="running", nodes=1, walltime_s="1h")
    assert client.request_urgent(command, id="running", nodes=1, deadline_s=60, walltime_s="1h").nodes
    workload.start_pilot("victim", 2)
    borrower_options = {"min_nodes": 1, "max_nodes": 4}
    client.start_pilot("borrower", 1, **borrower_options)
    for name in ("victim", "borrower"):
        client.wait_for_pilot(name, timeout_s=TIMEOUT_S)
    for name, delay_s in (("active", 0), ("pending", 2 * 86_400)):
        client.create_reservation(
            name, user="nobody", nodes=1, start_time=time.time() + delay_s, duration_s="1d"
        )
    client.submit_job(
        list(workload.evidence.create_command("job:big", 0.1)), id="big", nodes=5, walltime_s=60
    )
    workload.start_loan_observer()
    workload.start_pilot("borrower", 1, **borrower_options)
    wait_until(lambda: len(list_loaned_nodes(client)) == 3, TIMEOUT_S, "3 loaned nodes")
    workload.wait_until_busy(TIMEOUT_S, node_count=6, slot_fraction=0.5)


@contextlib.contextmanager
def send_requests(workload):
    is_ended = threading.Event()

    def send_until_ended():
        while not is_ended.wait(1.0):
            call = workload.request_urgent(1, deadline_s=60.0, duration_s=0.2)
            assert call.status == "granted", call

    requests = start_thread(send_until_ended)
    try:
        yield
    finally:
        is_ended.set()
    requests.result()


def main(config_path, directory):
    with Workload(config_path, directory / "evidence", task_duration_s=1.0) as workload:
        client = workload.client
        viewer_config_path = write_viewer_config(client, config_path)
        start_work(workload, directory / "release")
        records, loaned_nodes = read_records(client), list_loaned_nodes(client)
        with send_requests(workload):
            wait_for_stage()
        assert list_loaned_nodes(client) >= loaned_nodes
        assert client.get_job("big").state == "queued"
        (directory / "release").touch()
        assert client.wait_for_job("running", timeout_s=TIMEOUT_S).state == "succeeded"
        assert client.wait_for_urgent("running", timeout_s=TIMEOUT_S).state == "succeeded"
        assert client.read_job_logs("running") == client.read_urgent_logs("running") == b"start\nend\n"
        assert client.wait_for_job("big", timeout_s=MAX_LOAN_S + TIMEOUT_S).state == "succeeded"
        with send_requests(workload):
            wait_for_stage()
        assert read_records(client) == records
        with Client(viewer_config_path) as viewer:
            assert len(viewer.list_nodes()) == NODE_COUNT
        verdict = workload.finish()
        assert verdict.is_passed, verdict.format_summary()
        print(verdict.format_summary())


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
