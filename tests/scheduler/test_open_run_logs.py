import asyncio
import contextlib
import os
import time
from types import SimpleNamespace

from msgspec.structs import replace

from nodelease.scheduler.service import cleanup
from tests.scheduler.harness import Cluster
from tests.waiting import poll_until

RETENTION_S = 3600


def test_old_log_of_an_open_job_outlasts_the_record_of_that_job(tmp_path, monkeypatch):
    cluster = Cluster(1, run_log_retention_s=RETENTION_S)
    cluster.submit_job(1, 10 * RETENTION_S)
    output_path = cluster.agents["n00"].grant.rank_command.output_path
    open_path, ended_path = tmp_path / output_path.lstrip("/"), tmp_path / "runs/job-ended-1/0.log"
    for path in (open_path, ended_path):
        path.parent.mkdir(parents=True)
        path.touch()
    for path in tmp_path.rglob("*"):
        os.utime(path, (1000, 1000))

    async def run_first_pass():
        leader = SimpleNamespace(
            scheduler=cluster.scheduler, request_step=lambda: None, guard_changes=contextlib.nullcontext
        )
        config = replace(cluster.config, output_directory=str(tmp_path))
        task = asyncio.create_task(cleanup.apply_retention(leader, config))
        await poll_until(lambda: not ended_path.exists(), 60, 0.01)
        task.cancel()

    monkeypatch.setattr(cleanup, "FIRST_EXPIRY_DELAY_S", 0)
    asyncio.run(run_first_pass())
    # The next pass is `RETENTION_S` later. The job has just ended, and later runs have displaced its record.
    cleanup.delete_old_logs(tmp_path / "runs", time.time(), set())
    assert open_path.exists()
