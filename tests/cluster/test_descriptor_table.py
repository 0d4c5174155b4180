"""A pilot's descriptor table does not grow while it dials its agents."""

import resource
from pathlib import Path

from nodelease import Client
from nodelease.pilot.__main__ import RESERVED_DESCRIPTOR_COUNT

TIMEOUT_S = 60


def test_pilot_starts_with_a_descriptor_table_for_thousands_of_nodes(start_cluster):
    cluster = start_cluster(1, 1, replicas=1)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        assert client.start_urgent_pilot("scan", 1, deadline_s=TIMEOUT_S).status == "granted"
    (pid,) = [process.pid for process in cluster.list_processes() if process.role == "pilot"]
    table_size = int(Path(f"/proc/{pid}/status").read_text().partition("FDSize:")[2].split()[0])
    assert table_size >= min(RESERVED_DESCRIPTOR_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
