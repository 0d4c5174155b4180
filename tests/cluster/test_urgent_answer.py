"""The answer to an urgent request whose Grants the leader cannot send after the commit."""

import time

import pytest

from nodelease import Client
from nodelease.client.runs import has_ended
from nodelease.verify.waiting import wait_until

# The leader sends no Grant to a node while a file has that node's name.
GRANT_PATCH = """import sys
if any(argument.startswith("scheduler") for argument in sys.orig_argv):
    from nodelease.transport.connection import Connection
    send = Connection.send
    def send_unless_blocked(self, message, *arguments):
        if type(message).__name__ != "Grant" or self.peer.name not in os.listdir({path!r}):
            send(self, message, *arguments)
    Connection.send = send_unless_blocked
"""
DEADLINE_S = 6.0


@pytest.fixture
def request_with_blocked_grants(start_cluster, patch_daemons, tmp_path):
    """Return a function of the number of blocked nodes, of two. It returns the answer."""
    (directory := tmp_path / "blocked").mkdir()
    patch_daemons(GRANT_PATCH.format(path=str(directory)))
    with Client(start_cluster(2, 1, replicas=1).client_config_path) as client:

        def request(blocked_count):
            for node in client.list_nodes()[:blocked_count]:
                (directory / node.name).touch()
            return client.request_urgent(["true"], id="a", nodes=2, deadline_s=DEADLINE_S, walltime_s=60)

        yield request


def test_request_that_starts_nowhere_is_not_granted(request_with_blocked_grants):
    sent_at_s = time.monotonic()
    assert request_with_blocked_grants(2).status == "unavailable"
    assert time.monotonic() > sent_at_s + DEADLINE_S - 1  # Until then, a Grant could have arrived.
    retry = request_with_blocked_grants(2)
    assert (retry.status, "its nodes were committed" in retry.reason) == ("unavailable", True)


@pytest.mark.slow
def test_rank_that_gets_its_grant_after_the_deadline_fails_the_run(request_with_blocked_grants, tmp_path):
    answer = request_with_blocked_grants(1)
    assert "starting" in [rank.state for rank in answer.ranks]
    wait_until(lambda: time.time() > answer.deadline_time + 1, 60, "the deadline")
    for path in (tmp_path / "blocked").iterdir():
        path.unlink()
    wait_until(lambda: has_ended(request_with_blocked_grants(0)), 60, "the request's end")
    request = request_with_blocked_grants(0)
    assert (request.state, sorted(r.state for r in request.ranks)) == ("failed", ["exited", "not_started"])


def test_request_that_starts_on_only_some_nodes_is_not_granted(request_with_blocked_grants):
    answer = request_with_blocked_grants(1)
    assert (answer.status, "its nodes were committed" in answer.reason) == ("unavailable", True)
