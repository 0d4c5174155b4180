"""A hung `output_directory`, and a connection that delivers nothing, through patches in the daemons."""

from pathlib import Path

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 60
# Only the end of its sync, and no timeout, ends the wait for a log.
LONG_LOG_WAIT_PATCH = """
import nodelease.protocol.node
nodelease.protocol.node.LOG_WAIT_TIMEOUT_S = 600
from nodelease.agent.output.saver import OutputSaver
OutputSaver.sync_rank_log.__defaults__ = (600,)
"""
# While `path` exists, the first connection of a pilot to an agent delivers no message to the pilot.
STALLED_CONNECTION_PATCH = """
from nodelease.pilot.agent_links import AgentLinks
handle_message = AgentLinks._handle_message
def handle_unless_stalled(self, connection, message):
    is_first = connection is vars(self).setdefault("first_connection", connection)
    if not is_first or not os.path.exists({path!r}):
        handle_message(self, connection, message)
AgentLinks._handle_message = handle_unless_stalled
"""


def test_failed_jobs_wait_for_the_logs_of_their_killed_ranks(start_cluster, patch_daemons, tmp_path):
    patch_daemons(LONG_LOG_WAIT_PATCH, f"block_syncs({str(tmp_path / 'hung')!r})")
    cluster = start_cluster(2, 1, replicas=1, policy={"urgent_headroom_nodes": 0})
    script = """
        echo started
        test $NODELEASE_RANK = 0 || { touch $0; exec sleep 600; }
        until test -e $0; do sleep 0.05; done; exit 3
    """
    job_ids, options = ("first", "second"), {"nodes": 2, "walltime_s": 600, "kill_on_failure": True}
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        (tmp_path / "hung").touch()
        for job_id in job_ids:
            client.submit_job(["sh", "-c", script, job_id], id=job_id, working_directory=tmp_path, **options)
        # Its nodes are those of the failed jobs, which do not hold them for their logs.
        client.submit_job(["touch", tmp_path / "third"], **options)
        wait_until((tmp_path / "third").exists, TIMEOUT_S, "the start of the third job")
        assert [client.get_job(job_id).state for job_id in job_ids] == ["running", "running"]
        (tmp_path / "hung").unlink()
        for job_id in job_ids:
            job = client.wait_for_job(job_id, timeout_s=TIMEOUT_S)
            assert (job.state, [rank.output_error for rank in job.ranks]) == ("failed", [None, None])
            assert client.read_job_logs(job_id, rank=1) == b"started\n"


@pytest.mark.slow
def test_pilot_replaces_a_connection_that_delivers_nothing(
    start_cluster, patch_daemons, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    patch_daemons(STALLED_CONNECTION_PATCH.format(path=str(tmp_path / "stalled")))
    with Client(start_cluster(1, 2, replicas=1).client_config_path, timeout_s=TIMEOUT_S) as client:
        client.start_pilot("p", 1)
        client.submit_tasks(
            "p", [["sh", "-c", "touch started; until [ -e stalled ]; do sleep 0.05; done"]] * 4
        )
        wait_until(Path("started").exists, TIMEOUT_S, "the start of a task")
        Path("stalled").touch()
        assert client.wait_for_tasks("p", timeout_s=TIMEOUT_S).counts["succeeded"] == 4
        assert [task.attempt_count for task in client.list_tasks("p")] == [1] * 4
