"""Users share the store's quota."""

import contextlib
import os
import re
import time

import pytest

from nodelease import Client, RefusedError
from nodelease.protocol.quota import may_start_tasks, require_pilot_share
from nodelease.verify.waiting import wait_until

TASK_COUNT = 4200
JOB_OPTIONS = {"nodes": 1, "walltime_s": 60, "working_directory": "/"}


def create_environment():
    return {f"DATA{part}": os.urandom(50_000).hex() for part in range(5)}


def submit_job(client, index):
    client.submit_job(["true"], environment=create_environment(), **JOB_OPTIONS)


def submit_task(client, index):
    if index == 0:
        client.start_pilot("p", 1)
    client.submit_tasks("p", [["true"]], environment=create_environment(), working_directory="/")


@contextlib.contextmanager
def open_clients(cluster, *, has_archive=True):
    """Restart with the smallest quota. Yield the administrator's client, and a factory of users' clients."""
    cluster.stop()
    text = cluster.site_config_path.read_text()
    text = text if has_archive else re.sub(r"(?m)^archive_directory = .*", "", text)
    cluster.site_config_path.write_text(f"store_quota_mb = 16\n{text}")
    cluster.create(cluster.state_directory)

    def create_client(user):
        secret, _ = admin.create_token(user, "user")
        path = cluster.client_config_path.with_name(f"{user}.toml")
        text = cluster.client_config_path.read_text()
        path.write_text(re.sub(r"(?m)^token = .*", f'token = "{secret}"', text))
        return Client(path)

    with Client(cluster.client_config_path) as admin:
        yield admin, create_client


@pytest.mark.parametrize("submit", [submit_job, submit_task])
def test_one_user_cannot_block_the_submissions_of_another(start_cluster, submit):
    with open_clients(start_cluster(2, 1)) as (admin, create_client), create_client("daemon") as first:
        admin.drain_nodes("node[0001-0002]")
        with pytest.raises(RefusedError, match="store_quota_mb"):
            for index in range(1000):
                submit(first, index)
        with create_client("nobody") as second:
            assert second.submit_job(["true"], **JOB_OPTIONS).state == "queued"


def get_refusal(submit, *arguments, **options):
    """Return an empty text if the submission is accepted."""
    try:
        submit(*arguments, **options)
    except RefusedError as error:
        return str(error)
    return ""


def wait_for_acceptance(submit, *arguments, **options):
    """After large writes, etcd's size can briefly be a few MB too high."""
    wait_until(lambda: not get_refusal(submit, *arguments, **options), 30, "an accepted submission")


def test_many_pilots_of_one_user_do_not_block_another(start_cluster):
    with open_clients(start_cluster(2, 1)) as (admin, create_client), create_client("daemon") as first:
        admin.drain_nodes("node[0001-0002]")
        for index in range(16):  # Each submission takes 1.8% of the quota.
            first.start_pilot(f"p{index}", 1)
            for _ in range(3):
                options = {"environment": create_environment(), "working_directory": "/"}
                get_refusal(first.submit_tasks, f"p{index}", [["true"]], **options)

        def submit_small_task(client, pilot):
            environment = {"DATA": os.urandom(50_000).hex()}
            client.submit_tasks(pilot, [["true"]], environment=environment, working_directory="/")

        with create_client("nobody") as second:
            wait_for_acceptance(second.submit_job, ["true"], **JOB_OPTIONS)
            wait_for_acceptance(second.start_pilot, "small", 1)
            wait_for_acceptance(submit_small_task, second, "small")
        wait_for_acceptance(first.start_pilot, "last", 1)
        wait_until(lambda: "pilot_count=17" in get_refusal(submit_small_task, first, "last"), 30, "a refusal")


def test_pilots_divide_their_users_share_only_in_the_reserve():
    assert not get_refusal(require_pilot_share, 0.49, 0.4, 100)
    assert not get_refusal(require_pilot_share, 0.51, 0.004, 2)
    assert "pilot_count=3" in get_refusal(require_pilot_share, 0.51, 0.004, 3)


def test_only_a_large_share_of_stored_results_stops_tasks_early():
    assert may_start_tasks(0.39, 0.39, 100) and may_start_tasks(0.89, 0.004, 2)
    assert not may_start_tasks(0.41, 0.06, 3) and not may_start_tasks(0.55, 0.004, 3)
    assert not may_start_tasks(0.91, 0.0, 1)


def test_accepted_queue_stops_no_pilot_with_few_results():
    """Any one user may fill half of the store with queued tasks."""
    assert not get_refusal(require_pilot_share, 0.5, 0.5, 1)
    assert may_start_tasks(0.5, 0.04, 1) and may_start_tasks(0.5, 0.002, 20)


@pytest.mark.slow
def test_results_without_an_archive_do_not_block_another_user(start_cluster):
    """The results need 17 MB. Their pilot waits for purges, and the other user's work goes on."""
    with open_clients(start_cluster(2, 4), has_archive=False) as (admin, create_client):
        admin.start_pilot("p", 1)
        command = ["sh", "-c", "sleep 0.01; head -c 4000 /dev/urandom"]
        admin.submit_tasks("p", [command] * TASK_COUNT, working_directory="/")

        def is_waiting_for_space():
            return "purge finished tasks" in (admin.get_task("p", TASK_COUNT).explanation or "")

        wait_until(is_waiting_for_space, 120, "the tasks to wait for space")
        with create_client("nobody") as second:
            wait_for_acceptance(second.start_pilot, "small", 1)
            wait_for_acceptance(second.submit_tasks, "small", [["true"]], working_directory="/")
            assert second.wait_for_tasks("small", timeout_s=60).counts["succeeded"] == 1
            wait_for_acceptance(second.submit_job, ["true"], **JOB_OPTIONS)

        def purge_and_count():
            return admin.purge_tasks("p", None).counts["queued"]

        while queued_count := purge_and_count():
            wait_until(lambda: purge_and_count() < queued_count, 120, "a start after the purge")
            time.sleep(1)  # Each purge writes a snapshot, which takes the tasks' CPU time.


def test_one_large_submission_does_not_block_another_user(start_cluster):
    with open_clients(start_cluster(2, 1), has_archive=False) as (admin, create_client):
        admin.start_pilot("p", 1)
        commands = [["true", os.urandom(50_000).hex()] for _ in range(200)]  # 70% of the quota.
        assert "store_quota_mb" in get_refusal(admin.submit_tasks, "p", commands, working_directory="/")
        with create_client("nobody") as second:
            assert second.submit_job(["true"], **JOB_OPTIONS).id
