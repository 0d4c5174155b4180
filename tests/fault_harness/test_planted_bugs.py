"""One round of `scan_load` without faults, on schedulers with bugs that its checks must find."""

import pytest

from nodelease import Client
from tests.fault_harness.promises import checks, scan_load
from tests.fault_harness.promises.recording import read_final_state
from tests.fault_harness.test_scan_promises import run_scan_load

CASES = {  # Test ID: (functions of daemon_patches.py, expected_checks)
    "wrong_victims": (
        ("release_another_node", "preempt_jobs_first_and_without_notice"),
        {"check_released_nodes", "check_firm_nodes", "check_preemption_causes", "check_job_notices"},
    ),
    "wrong_answers": (
        ("name_foreign_node_in_grant", "end_preempted_jobs"),
        {"check_pilot_starts", "check_job_restarts"},
    ),
}


@pytest.mark.cores(4)
@pytest.mark.timeout(600)
@pytest.mark.parametrize(("bugs", "expected_checks"), CASES.values(), ids=CASES)
def test_scan_checks_find_planted_bugs(patch_daemons, start_routed_cluster, tmp_path, bugs, expected_checks):
    condition = "if 'nodelease.local.launcher' in sys.orig_argv:"
    patch_daemons("import sys", condition, *(f"    {bug}()" for bug in bugs))
    cluster, record, task_users = run_scan_load(start_routed_cluster, tmp_path, lambda *_: None)
    with Client(cluster.client_config_path) as client:
        read_final_state(client, record, task_users)
    record.load_executions()
    assert expected_checks <= set(checks.report_violations(record, scan_load.OWN_CHECKS))
