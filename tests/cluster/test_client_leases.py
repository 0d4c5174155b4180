"""The leases of a client with an ordinary token, which a pilot cannot check without the store."""

import getpass
import re
import signal
import time

import pytest

from nodelease import Allocation, Client
from nodelease.functions.leased_executor import LeasedExecutor
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

TIMEOUT_S = 60
LEASE_S = 10


@pytest.mark.release
def test_outage_of_the_store_expires_no_lease(start_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    cluster = start_cluster(1, 2, replicas=1)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        secret, _ = client.create_token(getpass.getuser(), "user")
        text = re.sub(r"(?m)^token = .*$", f'token = "{secret}"', cluster.client_config_path.read_text())
        (config_path := cluster.client_config_path.with_name("user.toml")).write_text(text)
        client.start_pilot("p", 1)
        executor = LeasedExecutor("p", config_path, LEASE_S)
        with Allocation(
            "p", ["sleep", "1000"], config_path, slots=1, worker_count=1, lease_s=LEASE_S
        ) as allocation:
            executor.submit(time.sleep, 1000)
            wait_until(lambda: len(client.list_tasks("p", state="running")) == 2, TIMEOUT_S, "both tasks")
            members = [each for each in cluster.list_processes() if each.role == "store"]
            with inject_fault(cluster, members, signal.SIGSTOP):
                time.sleep(2.5 * LEASE_S)  # The duration of the outage.
            client.get_status()
            time.sleep(LEASE_S)  # For an expiry that the outage has delayed.
            states = [(task.state, task.attempt_count) for task in client.list_tasks("p")]
            executor.close()
            assert (states, allocation.error) == ([("running", 1)] * 2, None)
