"""The restore of an old backup, work on it, and then a restore from the data that the first had replaced."""

import contextlib
from pathlib import Path
from types import SimpleNamespace

import pytest

from nodelease import Client, TaskSpec
from nodelease.verify.waiting import wait_until
from tests.operations.restores import (
    CLUSTER_OPTIONS,
    TIMEOUT_S,
    archive_tasks,
    finish_tasks,
    get_replaced_data_path,
    list_head_processes,
    restore_cluster,
    run_store_command,
)

pytestmark = [pytest.mark.slow, pytest.mark.cores(2)]

POLICY = {"urgent_headroom_nodes": 0, "history_event_count": 10}
RESULT_SCRIPT = "tee $NODELEASE_RESULT_DIRECTORY/value < /proc/sys/kernel/random/uuid"


def read_results():
    return {int(path.parent.name): path.read_bytes() for path in Path("results").glob("*/value")}


def read_history(client):
    sequences = {event.sequence for event in client.list_events(after=0, limit=1000)}
    histories = [client.get_node_history(node.name) for node in client.list_nodes()]
    return sequences, {each.owner for history in histories for each in history.ownerships}


def run_archived_jobs(cluster, client, prefix, job_count):
    directory = cluster.state_directory / "archive/events"
    former_paths = set(directory.glob("[0-9]*"))
    for index in range(job_count):
        client.submit_job(["true"], nodes=1, walltime_s=600, id=f"{prefix}{index}")
        client.wait_for_job(f"{prefix}{index}", timeout_s=TIMEOUT_S)
    wait_until(lambda: set(directory.glob("[0-9]*")) - former_paths, TIMEOUT_S, "archived events")


@pytest.fixture(scope="module")
def site(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(1, 4, policy=POLICY, **CLUSTER_OPTIONS)
    directory = tmp_path_factory.mktemp("work")
    with contextlib.chdir(directory), Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        site = SimpleNamespace(client=client)
        archive_tasks(cluster, client, "archived")
        finish_tasks(client, "results")
        client.submit_tasks("results", [("sh", "-c", RESULT_SCRIPT)] * 4, result_directory="results")
        run_store_command(cluster, "backup", "older.db")

        site.newer_ids = archive_tasks(cluster, client, "archived")
        site.archived_output = client.read_task_logs("archived", site.newer_ids[0])
        finish_tasks(client, "results")
        site.results = {task_id: client.read_task_logs("results", task_id) for task_id in range(1, 5)}
        client.purge_tasks("results", [1, 2])
        run_archived_jobs(cluster, client, "kept", 15)
        site.history = read_history(client)

        restore_cluster(cluster, list_head_processes(cluster), "older.db", 1)
        client.purge_tasks("archived", [1])
        run_archived_jobs(cluster, client, "undone", 7)
        finish_tasks(client, "results")
        site.results_between_restores = read_results()
        restore_cluster(cluster, list_head_processes(cluster), get_replaced_data_path(cluster, 1), 2)
        site.restored_history = read_history(client)
        yield site


def test_results_are_those_of_the_recorded_attempts_also_after_a_purge(site):
    assert read_results() == site.results_between_restores == site.results
    assert [site.client.read_task_logs("results", task_id) for task_id in (3, 4)] == [
        site.results[3],
        site.results[4],
    ]


def test_dependent_finds_the_result(site):
    receipt = site.client.submit_tasks("results", [TaskSpec(command=("cat", "results/3/value"), after=(3,))])
    finish_tasks(site.client, "results")
    assert site.client.read_task_logs("results", receipt.id_ranges[0][0]) == site.results[3]


def test_purge_in_between_has_deleted_no_archived_task(site):
    assert [task.id for task in site.client.list_tasks("archived")] == list(range(1, site.newer_ids.stop))
    assert site.client.read_task_logs("archived", site.newer_ids[0]) == site.archived_output


def test_event_log_is_that_of_the_restored_data(site):
    (expected_sequences, expected_owners), (sequences, owners) = site.history, site.restored_history
    assert expected_sequences <= sequences and expected_owners == owners
