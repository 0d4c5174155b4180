"""Site hooks: the fence's order of events, and real hooks on a running cluster."""

import asyncio
import json
import threading

import pytest

from nodelease import Client
from nodelease.agent.effects import OpenContainment, RunHooks, SendReport
from nodelease.agent.fence import Fence
from nodelease.agent.site.hooks import HookRunner
from nodelease.config import Hook, Timeouts
from nodelease.protocol.node import Grant, NodeDescription, Revoke
from nodelease.verify.waiting import start_thread, wait_until
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

# `control/NODE` selects the behavior. One second is longer than the default `substitution_timeout_s`.
HOOK_SCRIPT = """
echo "$NODELEASE_NODE $NODELEASE_FORMER_OWNER" >> "$0/calls"
case $(cat "$0/$NODELEASE_NODE") in
  fail) echo "GPU 2 is missing"; exit 3;;
  hang) sleep 600 & wait;;
  slow) sleep 1;;
esac
"""


def select_effects(effects, effect_type):
    return [effect for effect in effects if isinstance(effect, effect_type)]


def create_grant(epoch):
    return Grant(epoch, 0, "boot", "job:a", "alice", 100.0)


def test_node_is_clean_only_after_its_hooks_have_succeeded():
    fence = Fence("node1", "boot", NodeDescription("host:1", 1), Timeouts(), has_hooks=True)
    assert select_effects(fence.handle_timer(0.0), RunHooks) == [RunHooks()]
    assert not select_effects(fence.handle_scheduler_message(create_grant(1), 0.0), OpenContainment)
    fence.handle_hook_result(None, 0.0)
    assert select_effects(fence.handle_scheduler_message(create_grant(1), 0.0), OpenContainment)

    assert not select_effects(fence.handle_scheduler_message(Revoke(2, 0.0, 0.0), 1.0), RunHooks)
    assert select_effects(fence.handle_containment_end(1.0), RunHooks) == [RunHooks("job:a", "alice")]
    assert fence.state == "draining"
    [failure] = select_effects(fence.handle_hook_result("no GPU", 2.0), SendReport)
    assert (failure.report.state, failure.report.detail) == ("faulty", "no GPU")
    assert not select_effects(fence.handle_scheduler_message(create_grant(3), 2.0), OpenContainment)
    [success] = select_effects(fence.handle_hook_result(None, 3.0), SendReport)
    assert (success.report.state, success.report.detail) == ("clean", "")
    assert not select_effects(fence.handle_scheduler_message(Revoke(4, 0.0, 0.0), 4.0), RunHooks)


@pytest.fixture
def cluster(start_cluster, tmp_path):
    cluster = start_cluster(4, 1, replicas=1)
    cluster.stop()
    (tmp_path / "control").mkdir()
    command = json.dumps(["sh", "-c", HOOK_SCRIPT, str(tmp_path / "control")])
    with cluster.site_config_path.open("a") as file:
        file.write(
            f'\n[[hook]]\nname = "gpu"\ncommand = {command}\ntimeout_s = "5s"\nretry_interval_s = 0.2\n'
        )
    return cluster.create(cluster.state_directory)


def test_failed_hooks_quarantine_their_nodes_and_the_request_gets_substitutes(cluster, tmp_path):
    control_directory = tmp_path / "control"
    with Client(cluster.client_config_path) as client:
        client.start_pilot("tomo", 2)
        failing_name, hanging_name = client.wait_for_pilot("tomo", timeout_s=60).nodes
        client.start_pilot("other", 2, min_nodes=2)
        slow_names = client.wait_for_pilot("other", timeout_s=60).nodes
        behaviors = {failing_name: "fail", hanging_name: "hang"} | dict.fromkeys(slow_names, "slow")
        for name, behavior in behaviors.items():
            (control_directory / name).write_text(behavior)

        answer = start_thread(
            lambda: client.request_urgent(["true"], nodes=2, deadline_s=120, walltime_s=60, grace_s=0)
        )
        wait_until(lambda: client.get_status().node_counts.get("quarantined") == 2, 60, "two quarantines")
        client.resize_pilot("other", min_nodes=0)
        assert answer.result().nodes == slow_names
        expected_reasons = {
            failing_name: "hook 'gpu' exited with code 3: GPU 2 is missing",
            hanging_name: "hook 'gpu' exceeded timeout_s=5",
        }
        wait_until(
            lambda: expected_reasons.items() <= {(node.name, node.reason) for node in client.list_nodes()},
            60,
            str(expected_reasons),
        )
        assert f"{failing_name} pilot:tomo\n" in (control_directory / "calls").read_text()

        for name in behaviors:
            (control_directory / name).unlink()
        wait_until(lambda: "quarantined" not in client.get_status().node_counts, 60, "the nodes to rejoin")


@pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
def test_hook_on_a_hung_mount_times_out_without_blocking_the_event_loop(tmp_path):
    async def run_hook(script_path):
        failures = []
        hook = Hook(name="clean", command=(str(script_path),), timeout_s=0.2)
        task = asyncio.create_task(HookRunner([], "node1", 2**41).run_hook(hook, {}, failures.append))
        while not failures and not task.done():
            await asyncio.sleep(0.01)
        was_paused = not resume_timer.finished.is_set()
        file_system.resume_server()
        return was_paused, failures, await task

    with mount_slow_file_system(tmp_path / "mount") as file_system:
        script_path = tmp_path / "mount" / "clean.sh"
        script_path.write_text("#!/bin/sh\n")
        file_system.pause_server()
        resume_timer = threading.Timer(30, file_system.resume_server)  # A blocked loop then fails the test.
        resume_timer.start()
        try:
            result = asyncio.run(run_hook(script_path))
        finally:
            resume_timer.cancel()
    assert result == (True, ["hook 'clean' exceeded timeout_s=0.2"], False)


def test_hook_gets_the_agents_exported_functions(monkeypatch):
    monkeypatch.setenv("BASH_FUNC_module%%", "() { true\n}")
    hook, failures = Hook(name="clean", command=("bash", "-c", "module load gpu")), []
    assert asyncio.run(HookRunner([], "node1", 2**41).run_hook(hook, {}, failures.append)), failures
