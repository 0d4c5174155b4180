"""The promise check of `scan_load`, with gateways and an API process, under gray faults."""

import random
from functools import partial

import pytest

from nodelease.verify.waiting import wait_until
from tests.cluster.test_api_processes import force_api_process  # noqa: F401
from tests.fault_harness.gray_faults import create_gray_fault
from tests.fault_harness.promises import injection, scan_load
from tests.fault_harness.promises.record import OUTAGE_TIMEOUT_S
from tests.fault_harness.promises.recording import ThreadGroup
from tests.fault_harness.test_promises import SEED, check_record, create_record
from tests.slow_file_system import mount_slow_file_system

GATEWAY = {"process_count": 2}


@pytest.fixture
def store_file_system(tmp_path):
    with mount_slow_file_system(tmp_path / "store") as file_system:
        yield file_system


def run_scan_load(start_routed_cluster, directory, inject_faults):
    print(f"FAULT_SEED={SEED}")
    record, seeds = create_record(directory, has_hook=False), random.Random(SEED)
    cluster = start_routed_cluster(scan_load.NODE_COUNT, 2, policy=scan_load.POLICY, gateway=GATEWAY)
    task_users = scan_load.start_pilots(cluster.client_config_path, record)
    with ThreadGroup(record, seeds) as users:
        scan_load.start_users(users, cluster.client_config_path, record, task_users)
        wait_until(
            lambda: any(call.ended_answer for call in record.supervised_calls),
            3 * OUTAGE_TIMEOUT_S,
            "the first round",
        )
        inject_faults(cluster, record, seeds)
    return cluster, record, task_users


@pytest.mark.cores(8)
@pytest.mark.timeout(1200)
def test_promises_hold_for_scans_under_gray_faults(store_file_system, start_routed_cluster, tmp_path):
    def inject_faults(cluster, record, seeds):
        create = partial(create_gray_fault, store_file_system=store_file_system, program_file_system=None)
        first_faults, second_faults = injection.GRAY_CONTROL_FAULTS
        with ThreadGroup(record, seeds) as node_injector, ThreadGroup(record, seeds) as injector:
            node_injector.start_seeded(injection.inject_gray_node_faults, cluster, record, create)
            injector.start_seeded(injection.inject_gray_faults, cluster, record, create, second_faults)
            injection.inject_gray_faults(cluster, record, create, first_faults, random.Random(SEED))

    cluster, record, task_users = run_scan_load(start_routed_cluster, tmp_path, inject_faults)
    check_record(cluster, record, task_users, scan_load, scan_load.OWN_CHECKS)
