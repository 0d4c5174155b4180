"""Tests of the adapters against the real peers."""

import contextlib
import threading

import pytest

from nodelease import Client
from nodelease.protocol.clock import read_clock_s
from nodelease.verify.checker import check_gate
from nodelease.verify.evidence import Evidence
from nodelease.verify.history import History, UrgentCall
from nodelease.verify.waiting import start_thread, wait_until

NODE_COUNT = 4
PILOT = "peers"
OWNER = f"pilot:{PILOT}"
TIMEOUT_S = 120
GRACES_S = (0, 1, 0, 1)  # One for each reclaim.


@pytest.fixture
def idle_client(start_cluster, tmp_path, monkeypatch):
    """A client of a cluster that `NODELEASE_CONFIG` names."""
    monkeypatch.setenv("NODELEASE_CONFIG", str(start_cluster(NODE_COUNT, 2).client_config_path))
    monkeypatch.chdir(tmp_path)
    with Client() as client:
        yield client


@pytest.fixture
def client(idle_client):
    """The pilot "peers" has all nodes."""
    idle_client.start_pilot(PILOT, NODE_COUNT)
    idle_client.wait_for_pilot(PILOT, node_count=NODE_COUNT, timeout_s=TIMEOUT_S)
    return idle_client


class Reclaimer:
    """Takes half of the nodes whenever each node runs a probe of the workflow, and checks the evidence.

    The workflow's probes wait until the last reclaim has been returned, so no test depends on timing.
    """

    def __init__(self, client, directory):
        self._client = client
        self._evidence = Evidence(directory, [node.name for node in client.list_nodes()])
        self._history = History()

    def create_step_command(self, *, is_task):
        """Return a probe that outlives SIGTERM. With `is_task`, it also detects concurrent attempts."""
        command = self._evidence.create_command(OWNER, 2 * TIMEOUT_S, "ignores_sigterm")
        return list(command) if is_task else ["env", "-u", "NODELEASE_TASK_ID", *command]

    @contextlib.contextmanager
    def reclaim_repeatedly(self):
        is_finished = threading.Event()
        reclaims = start_thread(lambda: self._reclaim_nodes(is_finished))
        try:
            yield
        finally:
            is_finished.set()
        reclaims.result()
        verdict = check_gate(self._evidence, self._history)
        assert verdict.is_passed, verdict.format_summary()
        assert [call.status for call in self._history.urgent_calls] == ["granted"] * len(GRACES_S)
        killed_ownerships = {
            (probe.node, probe.epoch)
            for probe in self._evidence.executions_by_owner[OWNER]
            if probe.ended_at_s is None
        }
        assert len(killed_ownerships) >= len(GRACES_S) * NODE_COUNT // 2

    def _reclaim_nodes(self, is_finished):
        try:
            for index, grace_s in enumerate(GRACES_S):
                self._wait_until_busy(is_finished)
                call = UrgentCall(f"scan{index}", NODE_COUNT // 2, 30, read_clock_s())
                answer = self._client.request_urgent(
                    self._evidence.create_command(call.owner, 0.2),
                    id=call.id,
                    nodes=call.node_count,
                    deadline_s=call.deadline_s,
                    grace_s=grace_s,
                    walltime_s=30,
                )
                call.answered_at_s, call.status, call.nodes = read_clock_s(), answer.status, answer.nodes
                self._history.urgent_calls.append(call)
                self._client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S)
            self._wait_until_busy(is_finished)
        finally:
            self._evidence.finish_probes()

    def _wait_until_busy(self, is_finished):
        def is_busy():
            assert not is_finished.is_set(), "the workflow has ended before the reclaims"
            self._evidence.read_new_records()
            return all(
                probes and probes[-1].owner == OWNER for probes in self._evidence.executions_by_node.values()
            )

        wait_until(is_busy, TIMEOUT_S, "a probe of the workflow on each node")


@pytest.fixture
def reclaimer(idle_client, tmp_path):
    return Reclaimer(idle_client, tmp_path / "evidence")
