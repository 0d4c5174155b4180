"""When an urgent request is answered. The commit alone is no `granted`: a Grant may never reach its node."""

from msgspec.structs import replace

from nodelease.protocol.resources import UrgentRequest
from nodelease.scheduler.api.call import Call
from nodelease.scheduler.entities import Run
from nodelease.scheduler.views import get_urgent_status

MAX_START_WAIT_S = 1.0  # From the commit or the election. Ranks that start later do not delay the answer.
ANSWER_MARGIN_S = 0.05  # Before the deadline.


async def wait_for_answer(call: Call, run: Run, wait_s: float) -> UrgentRequest:
    """Return `run` once it is refused or its command has started, or after `wait_s` at the latest."""
    record, wait_until, end_time_s = run.record, call.leader.wait_until, call.now_s + wait_s
    await wait_until(run.owner, lambda: record.state != "starting" or bool(record.nodes), wait_s)
    answer_time_s = run.deadline_time_s - ANSWER_MARGIN_S
    if record.state == "running":
        first_send_time_s = max(record.start_time_s or 0.0, call.scheduler.ledger.elected_time_s)
        start_wait_s = min(
            first_send_time_s + MAX_START_WAIT_S - call.now_s,
            end_time_s - call.now_s,
            (run.deadline_time_s - call.now_s) / 2,
        )
        await wait_until(run.owner, lambda: run.starting_rank_count == 0, start_wait_s)
    if _is_start_unconfirmed(run):
        timeout_s = min(end_time_s, answer_time_s) - call.now_s
        await wait_until(run.owner, lambda: not _is_start_unconfirmed(run), timeout_s)
    answer = call.view.build_run(run)
    assert isinstance(answer, UrgentRequest)
    status, reason = get_urgent_status(run, is_due=end_time_s >= answer_time_s)
    return replace(answer, status=status, reason=reason or answer.reason)


def _is_start_unconfirmed(run: Run) -> bool:
    """Return whether no rank of the first start has started or lost its node, and one still may."""
    return bool(run.record.nodes) and get_urgent_status(run, is_due=False)[0] == "pending"
