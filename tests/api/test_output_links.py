"""A user owns the directories of their output, and the daemons that read it may be more privileged."""

import os
import shutil

import pytest

from nodelease import Client
from nodelease.protocol.errors import NodeleaseError


def test_logs_are_read_only_from_regular_files_in_their_own_directory(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, replicas=1)
    with Client(cluster.client_config_path) as client:
        client.submit_job(["echo", "own"], nodes=1, walltime_s=60, id="job")
        client.wait_for_job("job", timeout_s=120)
        assert client.read_job_logs("job") == b"own\n"
        assert client.read_job_logs("job", offset=2**62) == b""
        [path] = cluster.state_directory.glob("**/runs/*/0.log")
        other_path = tmp_path / "other" / path.name
        other_path.parent.mkdir()
        other_path.write_text("other\n")

        def assert_read_fails():
            with pytest.raises(NodeleaseError, match="the output file"):
                client.read_job_logs("job")

        shutil.rmtree(path.parent)
        assert_read_fails()
        path.parent.symlink_to(other_path.parent)
        assert_read_fails()
        path.parent.unlink()
        path.parent.mkdir()
        path.symlink_to(other_path)
        assert_read_fails()
        path.unlink()
        os.mkfifo(path)
        assert_read_fails()
