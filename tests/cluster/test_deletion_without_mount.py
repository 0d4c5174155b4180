import os
import signal
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.config import load_site_config
from nodelease.verify.waiting import wait_until


def is_forgotten(client):
    return any(event.kind == "deleted" for event in client.list_events(after=0))


@pytest.mark.parametrize(("exceeds_timeout", "has_failover"), [(False, False), (True, False), (True, True)])
def test_files_of_a_deleted_pilot_go_once_the_mount_is_back(
    start_cluster, patch_daemons, exceeds_timeout, has_failover
):
    if exceeds_timeout:
        patch_daemons("import nodelease.scheduler.service.cleanup as cleanup; cleanup.MOUNT_TIMEOUT_S = 1")
    cluster = start_cluster(1, 1, replicas=1)
    directory = Path(load_site_config(cluster.site_config_path).output_directory)
    with Client(cluster.client_config_path) as client:
        client.start_pilot("tomo", 1)
        client.submit_tasks("tomo", [["seq", "10000"]])
        client.wait_for_tasks("tomo", timeout_s=60)
        assert list(directory.glob("tasks/*/1.1.stdout"))
        client.stop_pilot("tomo")
        wait_until(lambda: client.get_pilot("tomo").state == "ended", 60, "the end of the pilot")
        hidden_directory = directory.rename(directory.with_name("unmounted"))
        directory.symlink_to("absent")
        client.delete_pilot("tomo", force=True)
        scheduler = next(p for p in cluster.list_processes() if p.role == "scheduler")
        log_path = Path(scheduler.log_file)
        wait_until(
            lambda: "cannot delete" in log_path.read_text() or is_forgotten(client), 60, "the first try"
        )
        if exceeds_timeout:
            wait_until(lambda: is_forgotten(client), 60, "the release of the name")
        if has_failover:
            os.kill(scheduler.pid, signal.SIGKILL)
            wait_until(lambda: scheduler not in cluster.list_processes(), 60, "the exit of the scheduler")
        directory.unlink()
        hidden_directory.rename(directory)
        if has_failover:
            cluster.start_processes([scheduler.name])
            client.list_pilots()
        wait_until(lambda: not list(directory.glob("tasks/*")), 60, "the deletion of the output")
