"""The records of revoked tokens in `output_directory`."""

import contextlib
import http.client
from pathlib import Path

from nodelease import Client
from nodelease.client.config import load_client_config
from nodelease.client.transport import create_headers, create_tls_context, get_address
from nodelease.config import load_site_config
from nodelease.protocol.tokens import REVOCATION_DIRECTORY_NAME
from nodelease.verify.waiting import wait_until


def post_once(cluster, target):
    """The SDK would repeat the call until its timeout."""
    config = load_client_config(cluster.client_config_path)
    address, context = get_address(config.endpoints[0]), create_tls_context(config)
    with contextlib.closing(http.client.HTTPSConnection(address, context=context, timeout=60)) as connection:
        connection.request("POST", target, headers=create_headers(config))
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_revocation_is_recorded_before_its_answer_and_again_after_a_loss(start_cluster):
    cluster = start_cluster(1, 1, replicas=1)
    directory = Path(load_site_config(cluster.site_config_path).output_directory, REVOCATION_DIRECTORY_NAME)
    with Client(cluster.client_config_path) as client:
        *tokens, last_token = (client.create_token("nobody", "user")[1] for _ in range(3))
        directory.touch()  # No record can be written.
        status, body = post_once(cluster, f"/v1/tokens/{last_token.id}/revoke")
        assert status == 503 and "a restore would undo" in body
        assert client.list_tokens() == tokens
        directory.unlink()
        for token in tokens:
            client.revoke_token(token.id)
            assert any(directory.glob(f"{token.id}*"))
        directory.rename(directory.with_name("lost"))
        wait_until(lambda: len(list(directory.glob("[!.]*"))) == 3, 30, "the new records")
