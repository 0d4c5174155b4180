"""The filters of the lists of requests and jobs."""

from collections.abc import Iterator
from typing import Annotated, get_args

from msgspec import Meta

from nodelease.protocol import resources
from nodelease.protocol.errors import InvalidInputError
from nodelease.scheduler.api.call import Call

States = Annotated[str, Meta(description="States, separated by commas.")]


def iterate_runs(
    call: Call, state: str | None, user: str | None, since: float | None, until: float | None
) -> Iterator[resources.Run | None]:
    """Yield None for each run that is left out, so that the caller can pause. The times are submissions'."""
    all_states = get_args(resources.RunState)
    states = set(all_states) if state is None else {name.strip().lower() for name in state.split(",")}
    if not states.issubset(all_states):
        raise InvalidInputError(f"$state has a value other than {', '.join(all_states)}", state=state)
    if since is not None and until is not None and since > until:
        raise InvalidInputError("$since is after $until", since=since, until=until)
    view, is_urgent = call.view, call.kind == "urgent"
    for run in list(call.scheduler.ledger.runs.values()):
        record = run.record
        if bool(record.urgent) != is_urgent or not call.is_visible(record.user):
            continue
        may_show_as_running = run.syncing_ranks or run.elements
        if user in (None, record.user) and (record.reported_state in states or may_show_as_running):
            row = view.build_run(run, with_ranks=False)
            is_in_period = (since or 0.0) <= row.submit_time and (until is None or row.submit_time < until)
            yield (
                row
                if is_in_period and ("interrupted" if row.is_interrupted else row.state) in states
                else None
            )
