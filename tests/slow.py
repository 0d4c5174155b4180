"""Which tests `make test-slow` runs instead of `make test`. `.ci/run` runs both."""

# Prefixes of node ids. `make test` keeps at least one case of each kind of fault and of each feature.
SLOW_PREFIXES = (
    "tests/cli/test_runs.py::test_wait_reports_the_result_despite_a_hung",
    "tests/agent/test_cgroups.py",
    "tests/cluster/test_faults.py",
    "tests/cluster/test_fencing.py::test_paused_pilot_starts_nothing_on_reclaimed_nodes[replaced_",
    "tests/cluster/test_gateways.py::test_failed_gateway_is_replaced_and_costs_no_task[1]",
    "tests/cluster/test_gateways.py::test_gateways_survive_",
    "tests/cluster/test_gateways.py::test_heartbeats_renew_",
    "tests/cluster/test_loan_return.py::test_loan_returns_on_time[pilot]",
    "tests/cluster/test_loan_return.py::test_loan_returns_on_time[pilot scheduler]",
    "tests/cluster/test_refusal.py::test_request_that_cannot_fit_is_refused_with_its_count",
    "tests/exhaustive/test_searches.py",
    "tests/launch/test_accounts.py",
    "tests/launch/test_gate.py::test_worlds_and_steps_on_busy_nodes",
    "tests/loans/test_loans.py::test_loans_return_on_time[agents_frozen]",
    "tests/loans/test_loans.py::test_loans_return_on_time[borrower_frozen]",
    "tests/loans/test_loans.py::test_loans_return_on_time[schedulers_down]",
    "tests/store/test_default_upgrade.py",
    "tests/store/test_integrity.py::test_corrupt_member_is_removed_and_copies_the_store_again[first_check]",
    "tests/planner/test_planted_bugs.py",
    "tests/store/test_start_gate.py::test_acknowledged_commits_survive_faults_under_load",
)
EXEMPT_PREFIXES = (
    "tests/cluster/test_faults.py::test_requests_are_granted_despite_a_fault[scheduler_leader-kill]",
    "tests/cluster/test_faults.py::test_requests_are_granted_despite_a_fault[store_leader-stop]",
    "tests/cluster/test_faults.py::test_victims_fail_during_the_grace[kill]",
)


def is_slow(node_id):
    return node_id.startswith(SLOW_PREFIXES) and not node_id.startswith(EXEMPT_PREFIXES)
