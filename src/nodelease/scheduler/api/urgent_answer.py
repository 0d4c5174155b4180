"""When an urgent request is answered. The commit alone is no `granted`: a Grant may never reach its node."""

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.resources import UrgentRequest
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.entities import ProgramCheck, Run
from nodelease.scheduler.views import get_urgent_status

MAX_CHECK_WAIT_S = 60.0
ANSWER_MARGIN_S = 0.05  # Before the deadline.


def record_call(run: Run, call_id: str) -> bool:
    """Return whether another call has submitted `run`. The first call's id is committed with the run."""
    run.record.call_id = run.record.call_id or call_id
    return run.record.call_id != call_id


async def wait_for_answer(call: Call, run: Run, wait_s: float) -> UrgentRequest:
    """Return `run` once it is refused or has started on all nodes, or after `wait_s` at the latest."""
    end_time_s, answer_time_s = call.now_s + wait_s, run.deadline_time_s - ANSWER_MARGIN_S
    await require_program(call, run.program_check)
    record, wait_until = run.record, call.wait_until
    await wait_until(
        run.owner, lambda: record.state != "starting" or bool(record.nodes), end_time_s - call.now_s
    )
    timeout_s = min(end_time_s, answer_time_s) - call.now_s
    await wait_until(run.owner, lambda: not _is_start_unconfirmed(run), timeout_s)
    answer = call.view.build_run(run)
    assert isinstance(answer, UrgentRequest)
    answer.status, reason = get_urgent_status(run, is_due=end_time_s >= answer_time_s)
    answer.reason = reason or answer.reason
    return answer


async def require_program(call: Call, check: ProgramCheck | None) -> None:
    """Raise if no node can run the command. The check is decided within `MAX_VERDICT_DELAY_S`."""
    if check is None:
        return
    run = check.run

    def is_decided() -> bool:
        return check.is_decided or (run is not None and run.record.state != "starting")

    await call.wait_until(check.topic, is_decided, MAX_CHECK_WAIT_S)
    if check.rejection:
        raise InvalidInputError(check.rejection)


def _is_start_unconfirmed(run: Run) -> bool:
    return bool(run.record.nodes) and get_urgent_status(run, is_due=False)[0] == "pending"
