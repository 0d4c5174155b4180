"""During a rolling upgrade, each new feature is refused until the daemons that it involves are upgraded."""

import signal
import sys
import time
from functools import partial
from pathlib import Path

import pytest

from nodelease import Client, TaskSpec
from nodelease.local.cluster import LocalCluster
from nodelease.protocol.errors import RefusedError
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault
from tests.operations.load import TIMEOUT_S
from tests.operations.test_rolling_restart import list_daemons, old_build, restart_daemons, run_build

__all__ = ["old_build"]


def list_features(client, script_path):
    """Return the calls by the last role that each involves."""
    submit_job = partial(client.submit_job, ["true"], nodes=1, walltime_s=60)
    request_urgent = partial(client.request_urgent, ["true"], nodes=1, walltime_s=60, deadline_s=30)
    return {
        "scheduler": [
            partial(client.set_account, "tomo", members="nobody"),
            partial(client.create_maintenance, "node0001", start_time=time.time() + 10**7, duration_s=60),
            partial(client.revoke_certificates, "absent"),
            partial(submit_job, is_preemptible=True),
            partial(submit_job, after=["urgent:first"]),
            partial(submit_job, array="1-2"),
            partial(submit_job, mpi="required"),
            partial(request_urgent, prefer_label="rack"),
            partial(request_urgent, signal_target="main"),
            partial(client.release_urgent, "first", client.get_urgent("first").nodes),
        ],
        "service host": [partial(client.start_urgent_pilot, "urgent", 1, deadline_s=30)],
        "agent": [
            partial(client.submit_job, [str(script_path)], is_batch_script=True, nodes=1, walltime_s=60),
            partial(request_urgent, signal_target="handlers"),
            partial(client.start_pilot, "all", 1, signal_target="all"),
        ],
    }


def assert_refused(calls, pattern):
    for call in calls:
        with pytest.raises(RefusedError, match=pattern):
            call()


def is_accepted(call):
    try:
        return bool(call())
    except RefusedError:
        return False


@pytest.mark.timeout(600)
def test_new_features_wait_for_the_daemons_that_they_involve(tmp_path, old_build):
    def depose_leader():
        name = client.get_status().leader
        with inject_fault(cluster, list_daemons(cluster, name), signal.SIGSTOP):
            wait_until(lambda: client.get_status().leader != name, TIMEOUT_S, "another leader")

    (script_path := tmp_path / "job.sh").write_text("#!/bin/sh\ntrue\n")
    with LocalCluster(tmp_path / "cluster") as cluster:
        options = ["--nodes", 6, "--slots", 1, "--state-dir", cluster.state_directory]
        run_build(Path(old_build, "bin", "python"), "local", "up", *options)
        run_build(sys.executable, "site", "mark-directories", "--config", cluster.site_config_path)
        with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
            for name in ("scheduler1", "scheduler2"):
                restart_daemons(cluster, list_daemons(cluster, name))
            if client.get_status().leader == "scheduler3":
                depose_leader()
            client.request_urgent(["true"], nodes=1, walltime_s=60, deadline_s=30, id="first")
            client.start_pilot("tasks", 1)
            features = list_features(client, script_path)
            assert_refused([c for calls in features.values() for c in calls], "every scheduler.*scheduler3")

            restart_daemons(cluster, list_daemons(cluster, "scheduler3"))
            for call in features["scheduler"]:
                wait_until(partial(is_accepted, call), TIMEOUT_S, f"the acceptance of {call}")
            assert_refused(features["service host"], "every service host.*service1, service2")

            restart_daemons(cluster, list_daemons(cluster, "service"))
            assert features["service host"][0]().status == "granted"
            features["agent"] += [
                partial(client.submit_tasks, "tasks", [TaskSpec(command=("true",), preempt=True)]),
                partial(client.start_workers, "tasks", ["true"], until_success=True),
            ]
            assert_refused(features["agent"], "every agent.*node000")

            restart_daemons(cluster, list_daemons(cluster, "node"))
            for call in features["agent"]:
                wait_until(partial(is_accepted, call), TIMEOUT_S, f"the acceptance of {call}")

            # Clients are upgraded last, and no user's new feature may break the lists of the others.
            lists = [(noun, "list") for noun in ("job", "urgent", "pilot", "node", "token")]
            for arguments in (*lists, ("status",), ("events",), ("usage",)):
                run_build(
                    Path(old_build, "bin", "python"), *arguments, "--config", cluster.client_config_path
                )
