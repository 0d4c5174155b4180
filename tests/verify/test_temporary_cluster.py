import tempfile
from pathlib import Path

import pytest

from nodelease.local import cluster
from nodelease.protocol.errors import UnavailableError
from nodelease.verify.temporary_cluster import start_temporary_cluster


def test_failed_start_keeps_only_the_logs_that_its_error_names(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(cluster, "STARTUP_TIMEOUT_S", -1.0)
    monkeypatch.setattr(cluster, "read_scheduler_status", lambda _: None)
    with pytest.raises(UnavailableError, match="see the logs in") as failure, start_temporary_cluster(1, 1):
        pass
    log_directory = Path(str(failure.value).partition("see the logs in ")[2])
    assert list(log_directory.iterdir())
    assert list(tmp_path.iterdir()) == [log_directory.parent]
