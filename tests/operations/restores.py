"""The backup and restore procedures of docs/store.md on a local cluster with one replica."""

import signal
import subprocess
import sys

from nodelease import TaskSpec
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

TIMEOUT_S = 120
# A restored queue starts no task for `node_lease_s` plus `lease_margin_s`.
CLUSTER_OPTIONS = {"replicas": 1, "timeouts": {"node_lease_s": 12, "lease_margin_s": 4}}


def run_store_command(cluster, *arguments):
    command = [sys.executable, "-m", "nodelease", "store", *arguments, "--config", cluster.site_config_path]
    subprocess.run(list(map(str, command)), check=True)


def get_replaced_data_path(cluster, generation):
    """Return the member's data directory that the restore as `generation` has moved away."""
    return cluster.state_directory / f"store-before-{generation}"


def list_head_processes(cluster):
    return [p for p in cluster.list_processes() if p.role in ("store", "scheduler", "service", "pilot")]


def restore_cluster(cluster, processes, source, generation):
    """Kill `processes`, from `list_head_processes`, and restart them on `source`. The agents keep running."""
    data_directory = cluster.state_directory / "data/store1"
    with inject_fault(cluster, processes, signal.SIGKILL):
        data_directory.rename(get_replaced_data_path(cluster, generation))
        options = ["--name", "store1", "--data-dir", data_directory, "--generation", generation]
        run_store_command(cluster, "restore", source, *options)


def finish_tasks(client, pilot):
    """Run the queue of `pilot` on one node, and stop the pilot."""
    client.start_pilot(pilot, 1)
    client.wait_for_tasks(pilot, timeout_s=TIMEOUT_S)
    client.stop_pilot(pilot)
    client.wait_for_pilot_end(pilot, timeout_s=TIMEOUT_S)


def archive_tasks(cluster, client, pilot):
    """Finish 20 tasks with random output in a stopped `pilot`, and return their ids once archived."""

    def list_files():
        return set((cluster.state_directory / "archive").glob(f"{pilot}-*"))

    former_paths = list_files()
    client.start_pilot(pilot, 1)
    task = TaskSpec(command=("head", "-c", "4000", "/dev/urandom"), array=((1, 20, 1),))
    [(first_id, last_id)] = client.submit_tasks(pilot, [task]).id_ranges
    finish_tasks(client, pilot)
    wait_until(lambda: list_files() - former_paths, TIMEOUT_S, "the archived tasks")
    client.get_task_summary(pilot)
    return range(first_id, last_id + 1)
