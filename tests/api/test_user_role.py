"""What a token without the role `admin` can hold and learn, on one shared cluster."""

import re

import pytest

from nodelease import Client, ForbiddenError, NotFoundError

NODE_COUNT = 3
TIMEOUT_S = 60


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(NODE_COUNT, 1, replicas=1, policy={"history_record_count": 2})


@pytest.fixture
def admin_client(cluster):
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        yield client


def create_user_client(cluster, admin_client, role):
    secret, _ = admin_client.create_token("nobody", role)
    path = cluster.client_config_path.with_name(f"{role}.toml")
    path.write_text(
        re.sub(r"(?m)^token = .*$", f'token = "{secret}"', cluster.client_config_path.read_text())
    )
    return Client(path, timeout_s=TIMEOUT_S)


@pytest.mark.parametrize(
    "options", [{"min_nodes": NODE_COUNT}, {"priority": 1_000_000}, {"walltime_s": "3000d"}], ids=str
)
def test_default_policy_limits_the_pilot_of_a_user(cluster, admin_client, options):
    [name] = options
    with (
        create_user_client(cluster, admin_client, "user") as client,
        pytest.raises(ForbiddenError, match=name),
    ):
        client.start_pilot(name.replace("_", "-"), NODE_COUNT, **options)


def test_id_of_another_users_request_is_not_found(cluster, admin_client):
    with create_user_client(cluster, admin_client, "urgent") as client:
        for request_id in ("scan-1", "scan-2", "scan-3"):  # The third moves the first out of the history.
            admin_client.request_urgent(["true"], id=request_id, nodes=1, deadline_s=TIMEOUT_S, walltime_s=60)
            admin_client.wait_for_urgent(request_id, timeout_s=TIMEOUT_S)
            with pytest.raises(NotFoundError) as error:
                client.get_urgent("scan-1")
            assert error.type is NotFoundError
