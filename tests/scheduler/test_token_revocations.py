"""The records of revoked tokens in `output_directory`."""

from pathlib import Path

import pytest

from nodelease import Client, UnavailableError
from nodelease.config import load_site_config
from nodelease.protocol.tokens import REVOCATION_DIRECTORY_NAME
from nodelease.verify.waiting import wait_until


def test_revocation_is_recorded_before_its_answer_and_again_after_a_loss(start_cluster):
    cluster = start_cluster(1, 1, replicas=1)
    directory = Path(load_site_config(cluster.site_config_path).output_directory, REVOCATION_DIRECTORY_NAME)
    with Client(cluster.client_config_path) as client:
        *tokens, last_token = (client.create_token("nobody", "user")[1] for _ in range(3))
        directory.touch()  # No record can be written.
        with (
            Client(cluster.client_config_path, timeout_s=5) as other_client,
            pytest.raises(UnavailableError, match="a restore would undo"),
        ):
            other_client.revoke_token(last_token.id)
        assert client.list_tokens() == tokens
        directory.unlink()
        for token in tokens:
            client.revoke_token(token.id)
            assert any(directory.glob(f"{token.id}*"))
        directory.rename(directory.with_name("lost"))
        wait_until(lambda: len(list(directory.glob("[!.]*"))) == 3, 30, "the new records")
