"""What a token may not do with the work of a user, on a real scheduler and pilot."""

import getpass
import re

import pytest

from nodelease import Client, ForbiddenError
from nodelease.cli.main import run_command

TIMEOUT_S = 60


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2, 1, replicas=1, policy={"urgent_headroom_nodes": 0})
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        client.start_pilot("tomo", 1)
        client.submit_tasks("tomo", [["echo", "result"]])
        client.submit_job(["echo", "result"], nodes=1, walltime_s=TIMEOUT_S, id="batch")
        client.wait_for_job("batch", timeout_s=TIMEOUT_S)
        client.request_urgent(["echo", "result"], nodes=1, deadline_s=60, walltime_s=TIMEOUT_S, id="scan")
        client.wait_for_urgent("scan", timeout_s=TIMEOUT_S)
        client.wait_for_tasks("tomo", timeout_s=TIMEOUT_S)
    return cluster


def write_client_config(cluster, user, role):
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        secret, token = client.create_token(user, role)
    path = cluster.client_config_path.with_name(f"{token.id}.toml")
    path.write_text(re.sub(r"(?m)^token = .*", f'token = "{secret}"', cluster.client_config_path.read_text()))
    return path


@pytest.mark.parametrize(
    "command",
    [
        *(f"task {verb} --pilot tomo" for verb in ("list", "show 1", "logs 1", "export --stdout")),
        *("job logs batch", "urgent logs scan"),
    ],
)
def test_viewer_reads_no_task_or_output_of_its_own_user(cluster, command):
    exit_codes = [
        run_command([*command.split(), f"--config={write_client_config(cluster, getpass.getuser(), role)}"])
        for role in ("user", "viewer")
    ]
    assert exit_codes == [0, ForbiddenError.exit_code]


def test_administrator_starts_no_command_in_the_pilot_of_another_user(cluster):
    with Client(write_client_config(cluster, "other", "admin"), timeout_s=TIMEOUT_S) as client:
        with pytest.raises(ForbiddenError, match="they run under that account"):
            client.submit_tasks("tomo", [["true"]])
        with pytest.raises(ForbiddenError, match="they run under that account"):
            client.start_workers("tomo", ["true"], id="pool", lease_s=TIMEOUT_S)
        assert len(client.list_tasks("tomo")) == 1
