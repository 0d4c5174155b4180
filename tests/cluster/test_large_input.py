"""Input at and beyond the limits, on a running cluster."""

import os
import signal

import pytest

from nodelease import Client, InvalidInputError
from nodelease.verify.waiting import wait_until
from tests.cluster.support import count_unsealed_events

NODE_COUNT = 3
ENVIRONMENT = {f"PADDING{index}": "x" * 100_000 for index in range(9)}
COMMAND = ["sh", "-c", "test ${#PADDING8} = 100000"]


def test_large_commands_and_old_events_survive_a_restart_without_an_archive(
    start_cluster, patch_daemons, tmp_path
):
    patch_daemons("import nodelease.scheduler.agents.table as table; table.MAX_SLICE_BYTES = 1")
    cluster = start_cluster(NODE_COUNT, 1, replicas=1, policy={"history_event_count": 2})
    client = Client(cluster.client_config_path, timeout_s=60)

    def restart_scheduler():
        [scheduler] = [process for process in cluster.list_processes() if process.role == "scheduler"]
        os.kill(scheduler.pid, signal.SIGKILL)
        cluster.start_processes([scheduler.name])

    site_path = cluster.client_config_path.with_name("site.toml")
    lines = site_path.read_text().splitlines()
    site_path.write_text("\n".join(line for line in lines if not line.startswith("archive_directory")))
    restart_scheduler()
    for labels in ({"sample": "x" * 3_000_000}, {str(index): "" for index in range(100_000)}):
        with pytest.raises(InvalidInputError, match="MAX_LABEL"):
            client.request_urgent(["true"], nodes=1, deadline_s=60, walltime_s=5, labels=labels)
        with pytest.raises(InvalidInputError, match="MAX_LABEL"):
            client.submit_job(["true"], nodes=1, walltime_s=5, labels=labels)
        with pytest.raises(InvalidInputError, match="MAX_LABEL"):
            client.start_pilot("tomo", 1, labels=labels)
        with pytest.raises(InvalidInputError, match="MAX_LABEL"):
            client.create_reservation(
                "beam", user="alice", nodes=1, start_time=0, duration_s=60, labels=labels
            )
    nodes = [node.name for node in client.list_nodes()]
    client.drain_nodes(nodes)
    job_ids = [
        client.submit_job(COMMAND, nodes=NODE_COUNT, walltime_s=60, environment=ENVIRONMENT).id
        for _ in range(3)
    ]
    restart_scheduler()
    client.resume_nodes(nodes)
    assert [client.wait_for_job(id, timeout_s=60).state for id in job_ids] == ["succeeded"] * 3
    wait_until(lambda: count_unsealed_events(client) < 4, 60, "the sealing of events")
    restart_scheduler()
    events = client.list_events(after=0, limit=1000)
    assert [event.owner for event in events if event.kind == "submitted"] == [f"job:{id}" for id in job_ids]
    assert not list(tmp_path.glob("**/events/*"))
