"""A request that overload keeps out of the ledger has a final answer like any other."""

import asyncio
import itertools
import signal
from unittest.mock import Mock

import pytest

from nodelease import Client
from nodelease.scheduler.service import overload_refusals
from nodelease.scheduler.service.overload_refusals import RETENTION_S, OverloadRefusals, Refusal
from nodelease.scheduler.service.urgent_intake import Arrival
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault
from tests.cluster.test_gateways import find_leader


def patch_intake(patch_daemons, flag_path, method_name):
    """The leader is overloaded while `flag_path` exists."""
    patch_daemons(
        "import sys",
        "if 'nodelease.local.launcher' in sys.orig_argv:",
        "    from nodelease.scheduler.service.urgent_intake import UrgentIntake",
        f"    def announce_arrival(*_): return not os.path.exists({str(flag_path)!r})",
        "    async def wait_for_turn(*_): return announce_arrival()",
        f"    UrgentIntake.{method_name} = {method_name}",
        "    import getpass",
        "    UrgentIntake.list_queued_users = lambda _: [getpass.getuser()]",
        "    from nodelease.scheduler.api import frontend",
        "    frontend.STATUS_LIFETIME_S = 3600",
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such refusals are stored outside the ledger")
def test_list_of_requests_has_a_refusal_for_overload(start_cluster, patch_daemons, tmp_path):
    (flag_path := tmp_path / "is_overloaded").touch()
    patch_intake(patch_daemons, flag_path, "wait_for_turn")
    with Client(start_cluster(1, 1, replicas=1).client_config_path, timeout_s=60) as client:
        refusal = client.request_urgent(["true"], nodes=1, deadline_s=60, walltime_s=60)
        if "overloaded" not in (refusal.reason or ""):
            pytest.fail(f"{refusal} is no refusal for overload")
        assert refusal.id in [request.id for request in client.list_urgent(states=["refused"])]


@pytest.mark.parametrize("method_name", ["wait_for_turn", "announce_arrival"])
def test_refusal_is_final_across_a_restart_of_the_leader(start_cluster, patch_daemons, tmp_path, method_name):
    flag_path, output_path = tmp_path / "is_overloaded", tmp_path / "output"
    patch_intake(patch_daemons, flag_path, method_name)
    cluster = start_cluster(1, 1, replicas=1)
    with Client(cluster.client_config_path, timeout_s=60) as client:

        def request_urgent(id, command=("touch", str(output_path))):
            return client.request_urgent(command, id=id, nodes=1, deadline_s=60, walltime_s=60)

        assert request_urgent("early", ["true"]).status == "granted"
        flag_path.touch()
        ids = (f"probe{index}" for index in itertools.count())  # Until the front end has the queued users.
        wait_until(lambda: request_urgent(next(ids), ["true"]).status == "refused", 60, "the first refusal")
        refusal = request_urgent("scan")
        assert (refusal.status, refusal.secured_node_count) == ("refused", 0)
        assert "overloaded" in refusal.reason
        assert any("overloaded" in warning for warning in client.get_status().warnings)
        assert request_urgent("early", ["true"]).status == "granted"
        with inject_fault(cluster, [find_leader(cluster)], signal.SIGKILL):
            flag_path.unlink()
        answers = [request_urgent("scan"), client.wait_for_urgent("scan"), client.release_urgent("scan")]
        assert {(answer.status, answer.reason) for answer in answers} == {("refused", refusal.reason)}
        assert request_urgent("late", ["true"]).status == "granted"
    assert not output_path.exists()


def load_refusals(stored_values):
    async def get_prefix(prefix):
        return {key: value for key, value in sorted(stored_values.items()) if key.startswith(prefix)}

    asyncio.run((refusals := OverloadRefusals()).load_refusals(Mock(get_prefix=get_prefix)))
    return refusals


@pytest.mark.parametrize(("now_s", "expected_ids"), [(0.0, ["4", "5", "6"]), (RETENTION_S + 5.5, ["6"])])
def test_stored_refusals_are_bounded_and_expire(monkeypatch, now_s, expected_ids):
    def start_term():
        return load_refusals(stored_values)

    monkeypatch.setattr(overload_refusals, "REFUSALS_PER_KEY", 2)
    monkeypatch.setattr(overload_refusals, "MAX_KEY_COUNT", 2)
    monkeypatch.setattr(overload_refusals, "DELETED_KEY_COUNT", 0)
    stored_values = {}
    for index in range(7):
        (refusals := start_term()).add_refusal(Refusal(Arrival("alice", str(index), 1, 0, index), 0.0))
        puts, deleted_keys = refusals.take_changes(now_s if index == 6 else 0.0)
        stored_values = {key: value for key, value in stored_values.items() if key not in deleted_keys} | puts
    for term in (refusals, start_term()):
        assert [id for id in "0123456" if term.find_refusal("alice", id)] == expected_ids
        assert [id for id in "01234567" if term.has_digest("alice", id)] + expected_ids == list("0123456")
        assert not term.has_digest("bob", "0")


def test_digests_beyond_the_limit_of_a_user_are_deleted_only_after_their_retention(monkeypatch):
    for name in ("REFUSALS_PER_KEY", "MAX_KEY_COUNT", "DIGESTS_PER_KEY", "MAX_USER_DIGEST_KEY_COUNT"):
        monkeypatch.setattr(overload_refusals, name, 1)
    monkeypatch.setattr(overload_refusals, "DELETED_KEY_COUNT", 0)
    refusals = load_refusals({})
    for index in range(3):
        refusals.add_refusal(Refusal(Arrival("alice", str(index), 1, 0, 10.0 * index), 0.0))
        refusals.take_changes(0.0)
    assert (refusals.has_space("alice"), refusals.has_space("bob")) == (False, True)
    assert refusals.has_digest("alice", "0")
    assert refusals.take_changes(RETENTION_S + 5)[1] == ["refused-ids/alice/000000000000"]
    assert refusals.has_space("alice") and refusals.has_digest("alice", "1")
