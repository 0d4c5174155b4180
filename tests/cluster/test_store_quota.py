"""Users share the store's quota."""

import os
import re

import pytest

from nodelease import Client, RefusedError


@pytest.mark.xfail(raises=RefusedError, reason="the store has no quota for each user")
def test_one_user_cannot_block_the_submissions_of_another(start_cluster):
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

    options = {"nodes": 1, "walltime_s": 60, "working_directory": "/"}
    with Client(cluster.client_config_path) as admin, create_client("daemon") as first:
        admin.drain_nodes("node[0001-0002]")
        with pytest.raises(RefusedError, match="store_quota_mb"):
            for _ in range(1000):
                environment = {f"DATA{part}": os.urandom(50_000).hex() for part in range(5)}
                first.submit_job(["true"], environment=environment, **options)
        with create_client("nobody") as second:
            assert second.submit_job(["true"], **options).state == "queued"
