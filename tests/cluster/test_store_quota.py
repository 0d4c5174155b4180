"""Users share the store's quota."""

import contextlib
import os
import re

import pytest

from nodelease import Client, RefusedError

JOB_OPTIONS = {"nodes": 1, "walltime_s": 60, "working_directory": "/"}


def create_environment():
    return {f"DATA{part}": os.urandom(50_000).hex() for part in range(5)}


def submit_job(client, index):
    client.submit_job(["true"], environment=create_environment(), **JOB_OPTIONS)


def submit_task(client, index):
    if index == 0:
        client.start_pilot("p", 1)
    client.submit_tasks("p", [["true"]], environment=create_environment(), working_directory="/")


def submit_task_to_new_pilot(client, index):
    client.start_pilot(f"p{index}", 1)
    for _ in range(3):
        with contextlib.suppress(RefusedError):
            client.submit_tasks(
                f"p{index}", [["true"]], environment=create_environment(), working_directory="/"
            )


NO_USER_SUM = pytest.mark.xfail(raises=RefusedError, reason="nothing adds up the pilots of a user")


@pytest.mark.parametrize(
    "submit", [submit_job, submit_task, pytest.param(submit_task_to_new_pilot, marks=NO_USER_SUM)]
)
def test_one_user_cannot_block_the_submissions_of_another(start_cluster, submit):
    cluster = start_cluster(2, 1)
    cluster.stop()
    cluster.site_config_path.write_text(f"store_quota_mb = 16\n{cluster.site_config_path.read_text()}")
    cluster.create(cluster.state_directory)

    def create_client(user):
        secret, _ = admin.create_token(user, "user")
        path = cluster.client_config_path.with_name(f"{user}.toml")
        text = cluster.client_config_path.read_text()
        path.write_text(re.sub(r"(?m)^token = .*", f'token = "{secret}"', text))
        return Client(path)

    with Client(cluster.client_config_path) as admin, create_client("daemon") as first:
        admin.drain_nodes("node[0001-0002]")
        with pytest.raises(RefusedError, match="store_quota_mb"):
            for index in range(1000):
                submit(first, index)
        with create_client("nobody") as second:
            assert second.submit_job(["true"], **JOB_OPTIONS).state == "queued"
