"""A borrower's processes are dead by the return time, whichever daemons are stopped."""

import signal

import pytest

from nodelease.verify.waiting import wait_until
from tests.cluster.support import LONG_TASK_DURATION_S, assert_gate_passes, inject_fault

LOANED_NODE_COUNT = 4
LOAN_WINDOW_S = 20.0


def run_loan(cluster, start_workload, stopped_roles, notice_s=0):
    """Lend nodes to tasks that overrun their estimates, and stop daemons until after the return time."""
    workload = start_workload(cluster, task_duration_s=LONG_TASK_DURATION_S, estimate_s=1.0)
    workload.start_loan_observer()
    # Until it has tasks, the pilot stays at one node. Without a notice, only the return ends a task.
    workload.client.start_pilot("borrower", 1, max_nodes=LOANED_NODE_COUNT + 1, notice_s=notice_s)
    workload.client.wait_for_pilot("borrower", timeout_s=60)
    workload.client.get_task_summary("borrower")  # The window opens only once the pilot's process serves.
    for job_id, node_count, duration_s in (("first", 1, 600.0), ("wide", LOANED_NODE_COUNT + 1, 0.1)):
        command = workload.evidence.create_command(f"job:{job_id}", duration_s)
        workload.client.submit_job(command, nodes=node_count, walltime_s=LOAN_WINDOW_S, id=job_id)
    workload.start_pilot("borrower", 1, max_nodes=LOANED_NODE_COUNT + 1, notice_s=notice_s)
    workload.wait_until_busy(node_count=LOANED_NODE_COUNT + 1)
    loans = workload.history.loaned_nodes
    wait_until(lambda: len(loans) == LOANED_NODE_COUNT, 60, "the observer to list the loans")

    processes = [process for process in cluster.list_processes() if process.role in stopped_roles]
    with inject_fault(cluster, processes, signal.SIGSTOP):
        wait_until(
            lambda: all(loan.is_alive_after_return is not None for loan in list(loans.values())),
            2 * LOAN_WINDOW_S,
            "the return time",
        )
    assert workload.client.wait_for_job("wide", timeout_s=60).state == "succeeded"
    return workload


@pytest.mark.release  # tests/loans/test_loans.py has the form without an upper bound on the return.
@pytest.mark.parametrize("notice_s", [0, None], ids=["no_notice", "default_notice"])
@pytest.mark.parametrize(
    "stopped_roles",
    # Without the agent, the keeper, the init and the tasks exit in sequence, all within `return_margin_s`.
    ["pilot", "pilot scheduler", pytest.param("pilot scheduler store agent", marks=pytest.mark.cores(4))],
)
def test_loan_returns_on_time(start_cluster, start_workload, stopped_roles, notice_s):
    cluster = start_cluster(LOANED_NODE_COUNT + 2, 2)
    workload = run_loan(cluster, start_workload, stopped_roles.split(), notice_s)
    assert assert_gate_passes(workload).returned_node_count == LOANED_NODE_COUNT


def test_checker_detects_a_late_return(start_cluster, start_workload, patch_daemons):
    patch_daemons("ignore_return_times()")
    workload = run_loan(start_cluster(LOANED_NODE_COUNT + 2, 2), start_workload, ["pilot", "scheduler"])
    assert {violation.kind for violation in workload.finish().violations} == {"late_return"}
