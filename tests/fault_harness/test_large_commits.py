"""Failovers during a commit that is too large for one transaction of the store."""

import random
import time
from collections import Counter

import pytest

from nodelease import Client
from nodelease.verify.waiting import start_thread
from tests.cluster.test_faults import wait_for_store_members
from tests.fault_harness.faults import RECOVERY_TIMEOUT_S, create_fault, select_processes
from tests.fault_harness.test_random_faults import SEED

JOB_COUNT, ROUND_COUNT = 14, 6
ENVIRONMENT = {f"PADDING{index}": "x" * 100_000 for index in range(9)}


@pytest.mark.parametrize("target", ["scheduler_leader", "store_leader"])
@pytest.mark.cores(4)
def test_large_jobs_that_start_together_run_once_across_a_failover(start_cluster, tmp_path, target):
    print(f"FAULT_SEED={SEED}")
    generator, cluster = random.Random(SEED), start_cluster(JOB_COUNT, 1)
    client = Client(cluster.client_config_path, timeout_s=RECOVERY_TIMEOUT_S)
    nodes, starts_path, job_ids = [node.name for node in client.list_nodes()], tmp_path / "starts", []
    command = ["sh", "-c", f'echo "$NODELEASE_OWNER ${{#PADDING8}}" >> {starts_path}']
    for _ in range(ROUND_COUNT):
        client.drain_nodes(nodes)
        for _ in range(JOB_COUNT):
            job_ids.append(client.submit_job(command, nodes=1, walltime_s=60, environment=ENVIRONMENT).id)
        wait_for_store_members(cluster)
        processes = select_processes(cluster, target, generator)
        resumption = start_thread(lambda: client.resume_nodes(nodes))
        time.sleep(generator.uniform(0, 0.6))
        with create_fault(cluster, processes, "kill"):
            resumption.result()
        states = [client.wait_for_job(id, timeout_s=RECOVERY_TIMEOUT_S).state for id in job_ids[-JOB_COUNT:]]
        assert states == ["succeeded"] * JOB_COUNT
    assert Counter(starts_path.read_text().splitlines()) == Counter(f"job:{id} 100000" for id in job_ids)
