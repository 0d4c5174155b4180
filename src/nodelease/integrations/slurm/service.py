"""Runs the bridge against the scheduler and a batch system."""

import logging
import time
import uuid
from typing import NoReturn, assert_never

from nodelease import Client
from nodelease.config import Pool
from nodelease.integrations.slurm import calls
from nodelease.integrations.slurm.batch_system import BatchSystem, JobLimitError, ScriptPendingError
from nodelease.integrations.slurm.bridge import SYNC_INTERVAL_S, Bridge
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError, UnavailableError

_logger = logging.getLogger(__name__)


def run_bridge(
    client: Client, system: BatchSystem, pool: Pool, absence_timeout_s: float, max_loan_s: float
) -> NoReturn:
    """Any signal may end it at any time. The holders run on, and the next bridge adopts them."""
    bridge = Bridge(uuid.uuid4().hex, pool, absence_timeout_s, max_loan_s)
    warnings: list[str] = []
    while True:
        report = bridge.build_report(now_s := read_clock_s())
        for warning in set(report.warnings).difference(warnings):
            _logger.warning("%s", warning)
        warnings = report.warnings
        try:
            state = client.sync_pool(report, wait_s=bridge.get_wait_s(now_s))
        except UnavailableError as error:
            _logger.warning("the scheduler is unavailable: %s", error)
            time.sleep(SYNC_INTERVAL_S)
            continue
        bridge.handle_state(state, read_clock_s())
        if (call := bridge.plan_call(read_clock_s())) is not None:
            try:
                _execute_call(system, bridge, call)
            except ScriptPendingError:
                bridge.handle_pending_script(read_clock_s())
            except NodeleaseError as error:
                is_limit = isinstance(error, JobLimitError)
                bridge.handle_result(call, str(error), read_clock_s(), is_job_limit=is_limit)
                if not is_limit:  # It recurs at each poll, so it is logged with the other warnings.
                    _logger.warning("%s failed: %s", type(call).__name__, error)


def _execute_call(system: BatchSystem, bridge: Bridge, call: calls.Call) -> None:
    match call:
        case calls.ListJobs():
            try:
                jobs, script_states = system.list_jobs(call.recorded_keys)
            except UnavailableError:
                bridge.handle_script_states(system.read_script_states(), read_clock_s())
                raise
            bridge.handle_jobs(jobs, read_clock_s(), script_states)
            return
        case calls.ListWindows():
            bridge.handle_windows(system.list_windows(), read_clock_s())
            return
        case calls.ListNodeTypes():
            bridge.handle_node_types(system.list_node_types(), read_clock_s())
            return
        case calls.ReadPolicy():
            bridge.handle_policy(system.read_policy(), read_clock_s())
            return
        case calls.FindWaitingJobs():
            bridge.handle_waiting_jobs(system.has_waiting_jobs(), read_clock_s())
            return
        case calls.AcquireNodes():
            bridge.handle_answer(call.order, system.acquire_nodes(call.order), read_clock_s())
            return
        case calls.ReadRequirements():
            bridge.handle_requirements(system.read_requirements(call.job_id, call.transfer), read_clock_s())
            return
        case calls.RefuseScript():
            system.refuse_script(call.key)
        case calls.DeleteScripts():
            system.delete_scripts(call.keys)
        case calls.SubmitHolders():
            system.submit_holders(call.count, call.excluded_nodes, call.key)
        case calls.SubmitLoans():
            system.submit_loans(call.count, call.time_limit_s, call.window)
        case calls.SubmitTransfer():
            system.submit_transfer(call.transfer, call.start_within_s)
        case calls.ReleaseJob():
            system.permit_script(call.key, call.start_limits)
            system.release_job(call.job_id, call.nodes, call.other_nodes)
            if call.holder_ids:
                system.cancel_jobs(call.holder_ids, is_waiting_only=False)
        case calls.CancelJobs():
            system.cancel_jobs(call.job_ids, call.is_waiting_only)
        case _:
            assert_never(call)
    bridge.handle_result(call, None, read_clock_s())
