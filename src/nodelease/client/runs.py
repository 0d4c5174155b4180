"""The SDK's methods for urgent requests and batch jobs."""

import functools
import os
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Literal, NamedTuple, TypedDict, TypeVar, Unpack
from urllib.parse import quote

import msgspec

from nodelease.client.cluster_clock import ClockReader
from nodelease.client.inheritance import Export
from nodelease.client.session import RESPONSE_TIMEOUT_S, Session
from nodelease.client.specs import DurationLike, PathLike, SpecT, create_argv, create_command, create_spec
from nodelease.client.times import TimeLike, parse_time
from nodelease.client.waiting import MIN_POLL_INTERVAL_S, wait_until
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError, UnavailableError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.message import SignalTarget
from nodelease.protocol.resources import (
    OPEN_RANK_STATES,
    Extension,
    Job,
    JobSpec,
    LogChunk,
    LogOffsets,
    MpiMode,
    Run,
    UrgentEstimate,
    UrgentPilotSpec,
    UrgentRelease,
    UrgentRequest,
    UrgentResize,
    UrgentSpec,
)

ENDED_STATES = ("succeeded", "failed", "interrupted", "cancelled", "refused")
URGENT_LONG_POLL_S = 0.5
LOG_RESPONSE_TIMEOUT_S = 6.0  # The leader reports a hung `output_directory` after 5 s.
CLOCK_RESPONSE_TIMEOUT_S = 0.4  # Short, because a frozen replica uses the request's deadline.
# Of the deadline: a request with more time waits longer. Each timeout costs a busy leader a TLS handshake,
# and a leader that has failed is noticed by `LeaderWatch`.
RESPONSE_TIMEOUT_FRACTION = 0.08
RESPONSE_DELAY_FACTOR = 3  # From the delay of one poll's response to the timeout of the next.
MAX_RESPONSE_TIMEOUT_S = 3.0
# `unavailable` is returned this long before the deadline, so that a busy client is on time, but by at most a
# twentieth of the time in which the command may start. The nodes stop starting it at least as early.
MAX_ANSWER_MARGIN_S = 0.25

RunT = TypeVar("RunT", bound=Run)
RequestBody = UrgentSpec | UrgentPilotSpec | UrgentResize
Collection = Literal["urgent", "jobs"]


class RunOptions(TypedDict, total=False):
    """The options of both urgent requests and jobs, which `RunSpec` describes. None selects the default."""

    priority: int | None
    labels: Mapping[str, str] | None
    gpus: int | None
    memory_mb: int | None
    same_label: str | None
    prefer_label: str | None
    account: str | None
    ranks_per_node: int | None
    is_once: bool
    kill_on_failure: bool
    restarts: int | None
    signal_number: int | None
    notice_s: DurationLike | None
    signal_target: SignalTarget | None
    container: str | None
    mpi: MpiMode | None


class RunFilters(TypedDict, total=False):
    """`since` and `until` bound the time of the submission."""

    states: Sequence[str] | None
    user: str | None
    since: TimeLike | None
    until: TimeLike | None


class _CommandSource(NamedTuple):
    command: Sequence[str]
    working_directory: PathLike | None
    environment: Mapping[str, str] | None
    export: Export | None
    is_batch_script: bool
    ignored_sbatch_options: Sequence[str]

    async def create_spec(
        self,
        session: Session,
        spec_type: type[SpecT],
        fields: dict[str, Any],
        deadline_s: float | None = None,
    ) -> SpecT:
        arguments = (self.command, self.working_directory, self.environment)
        if self.is_batch_script:
            from nodelease.client.scripts import read_script_fields

            is_urgent = spec_type is UrgentSpec
            fields = await read_script_fields(
                session,
                *arguments,
                self.export,
                fields,
                self.ignored_sbatch_options,
                is_urgent=is_urgent,
                deadline_s=deadline_s,
            )
            return create_spec(spec_type, **fields)
        if self.ignored_sbatch_options:
            raise InvalidInputError(
                "$ignored_sbatch_options applies only to a batch script that no bridge submits to Slurm",
                ignored_sbatch_options=list(self.ignored_sbatch_options),
            )
        command = create_command(*arguments, "ALL" if self.export is None else self.export)
        return create_spec(spec_type, command=command, **fields)


class RunMethods:
    _session: Session

    @functools.cached_property
    def _clock_reader(self) -> ClockReader:
        return ClockReader(self._session)

    async def request_urgent(
        self,
        command: Sequence[str],
        *,
        nodes: int | None = None,
        deadline_s: DurationLike,
        walltime_s: DurationLike | None = None,
        grace_s: DurationLike | None = None,
        min_nodes: int | None = None,
        id: str | None = None,
        start_after_s: DurationLike | None = None,
        working_directory: PathLike | None = None,
        environment: Mapping[str, str] | None = None,
        export: Export | None = None,
        is_batch_script: bool = False,
        ignored_sbatch_options: Sequence[str] = (),
        is_immediate: bool = False,
        check_program: bool = True,
        on_progress: Callable[[UrgentRequest], object] | None = None,
        **options: Unpack[RunOptions],
    ) -> UrgentRequest:
        """Take `nodes` nodes and start `command` on each. Returns by the deadline.

        With `is_batch_script`, `command` is a Slurm script and its arguments. A bridge submits it to Slurm.
        Without one, its #SBATCH options supply the parameters that are None, such as `nodes`.
        With `check_program`, a program that the nodes lack is an `InvalidInputError`.
        `on_progress` gets the request while it is pending, and must return quickly.

        The result's `status` is "granted", "refused" or "unavailable". The last means that the outcome is
        unknown; `get_urgent` tells it later.
        """
        source = _CommandSource(
            command, working_directory, environment, export, is_batch_script, ignored_sbatch_options
        )
        sent_at_s, submit_time, id, spec = read_clock_s(), time.time(), select_run_id("urgent", id), None
        try:
            spec = await self._create_urgent_spec(
                source,
                id=id,
                nodes=nodes,
                deadline_s=deadline_s,
                walltime_s=walltime_s,
                grace_s=grace_s,
                min_nodes=min_nodes,
                start_after_s=start_after_s,
                is_immediate=is_immediate,
                **options,
            )
            return await self._send_urgent("/v1/urgent", spec, sent_at_s, check_program, on_progress)
        except UnavailableError as error:
            if spec is None:  # The script's options are unread, and the request is unsent.
                fields = {"nodes": nodes or 1, "walltime_s": walltime_s or 1.0, "deadline_s": deadline_s}
                spec = create_spec(UrgentSpec, id=id, command={"argv": create_argv(command)}, **fields)
            return _create_unavailable_answer(spec, submit_time, str(error))

    async def estimate_urgent(
        self,
        command: Sequence[str] | None = None,
        *,
        nodes: int | None = None,
        deadline_s: DurationLike,
        walltime_s: DurationLike | None = None,
        grace_s: DurationLike | None = None,
        min_nodes: int | None = None,
        start_after_s: DurationLike | None = None,
        working_directory: PathLike | None = None,
        environment: Mapping[str, str] | None = None,
        export: Export | None = None,
        is_batch_script: bool = False,
        ignored_sbatch_options: Sequence[str] = (),
        is_immediate: bool = False,
        check_program: bool = True,
        **options: Unpack[RunOptions],
    ) -> UrgentEstimate:
        """Return what `request_urgent` would get and cost now, or raise its error. Nothing changes."""
        spec = await self._create_urgent_spec(
            _CommandSource(
                command or ["true"],
                working_directory,
                environment,
                export if command else "NONE",
                is_batch_script and bool(command),
                ignored_sbatch_options,
            ),
            id=select_run_id("estimate", None),
            nodes=nodes,
            deadline_s=deadline_s,
            walltime_s=walltime_s,
            grace_s=grace_s,
            min_nodes=min_nodes,
            start_after_s=start_after_s,
            is_batch_script=is_batch_script and not command,
            is_immediate=is_immediate,
            **options,
        )
        query = {"check_program": None if command and check_program else "false"}
        return await self._session.request("POST", "/v1/urgent/estimate", UrgentEstimate, spec, query=query)

    async def get_urgent(self, id: str) -> UrgentRequest:
        return await self._session.request("GET", format_run_path("urgent", id), UrgentRequest)

    async def list_urgent(self, **filters: Unpack[RunFilters]) -> list[UrgentRequest]:
        return await self._session.request(
            "GET", "/v1/urgent", list[UrgentRequest], query=_create_query(**filters)
        )

    async def wait_for_urgent(
        self,
        id: str,
        *,
        timeout_s: DurationLike | None = None,
        on_progress: Callable[[UrgentRequest], object] | None = None,
    ) -> UrgentRequest:
        """Wait until the request is refused or its command has ended on every node."""
        return await self._wait_for_run(format_run_path("urgent", id), UrgentRequest, timeout_s, on_progress)

    async def release_urgent(self, id: str, nodes: Sequence[str] | None = None) -> UrgentRequest:
        """Kill the command, and give the nodes back. Returns when each rank is proven ended or is lost.

        With `nodes`, it gives back only those, and the command goes on on the others.
        """
        path = format_run_path("urgent", id)
        if nodes is None:
            return await self._stop_run(path, "release", UrgentRequest)
        release = create_spec(UrgentRelease, nodes=nodes)
        request = await self._session.request(
            "POST", f"{path}/release", UrgentRequest, release, wait_s=URGENT_LONG_POLL_S, is_ordered=True
        )
        names, restart_count = set(nodes), request.restart_count
        while request.restart_count == restart_count and any(
            rank.node in names and rank.state in OPEN_RANK_STATES for rank in request.ranks
        ):
            await self._session.sleep_until(read_clock_s() + MIN_POLL_INTERVAL_S)
            request = await self.get_urgent(id)
        return request

    async def extend_urgent(self, id: str, walltime_s: DurationLike) -> UrgentRequest:
        """Set a new total walltime, counted from the start of the command.

        Returns when every node that still runs the command has confirmed it. `ConflictError` names the nodes
        where it came too late, and `UnavailableError` those that did not answer.
        """
        extension = create_spec(Extension, walltime_s=walltime_s)
        return await self._session.request(
            "POST",
            f"{format_run_path('urgent', id)}/extend",
            UrgentRequest,
            extension,
            wait_s=URGENT_LONG_POLL_S,
            is_ordered=True,
        )

    async def read_urgent_logs(
        self, id: str, *, rank: int = 0, offset: int = 0, restart: int | None = None
    ) -> bytes:
        """Return the next chunk of a rank's output from `offset`, or no bytes at its end."""
        return await self._read_run_logs(format_run_path("urgent", id), rank, offset, restart)

    async def read_urgent_log_chunks(
        self, id: str, offsets: Mapping[int, int], *, restart: int | None = None
    ) -> dict[int, bytes]:
        """Return the next chunks of up to 512 ranks, from their `offsets`. The result is empty at the end."""
        return await self._read_log_chunks(format_run_path("urgent", id), offsets, restart)

    async def submit_job(
        self,
        command: Sequence[str],
        *,
        nodes: int | None = None,
        walltime_s: DurationLike | None = None,
        id: str | None = None,
        working_directory: PathLike | None = None,
        environment: Mapping[str, str] | None = None,
        export: Export | None = None,
        is_batch_script: bool = False,
        ignored_sbatch_options: Sequence[str] = (),
        after: Sequence[str] = (),
        array: str | None = None,
        is_preemptible: bool = False,
        **options: Unpack[RunOptions],
    ) -> Job:
        """Queue a batch job that runs `command` once on each of its nodes.

        With `is_preemptible`, it yields to an urgent request that needs its nodes, and starts again later.
        With `is_batch_script`, `command` is a Slurm script and its arguments, whose #SBATCH options
        supply the parameters that are None. `JobSpec` describes `after` and `array`.
        """
        source = _CommandSource(
            command, working_directory, environment, export, is_batch_script, ignored_sbatch_options
        )
        fields: dict[str, Any] = {
            "id": select_run_id("job", id),
            "nodes": nodes,
            "walltime_s": walltime_s,
            "array": array,
            "after": [after] if isinstance(after, str) else after or None,
            "is_preemptible": is_preemptible,
        }
        spec = await source.create_spec(self._session, JobSpec, {**fields, **options})
        return await self._session.request("POST", "/v1/jobs", Job, spec, is_ordered=True)

    async def get_job(self, id: str) -> Job:
        return await self._session.request("GET", format_run_path("jobs", id), Job)

    async def list_jobs(self, **filters: Unpack[RunFilters]) -> list[Job]:
        return await self._session.request("GET", "/v1/jobs", list[Job], query=_create_query(**filters))

    async def wait_for_job(
        self,
        id: str,
        *,
        timeout_s: DurationLike | None = None,
        on_progress: Callable[[Job], object] | None = None,
    ) -> Job:
        return await self._wait_for_run(format_run_path("jobs", id), Job, timeout_s, on_progress)

    async def cancel_job(self, id: str) -> Job:
        """Remove a queued job, or kill a running one. Returns when each rank is proven ended or is lost."""
        return await self._stop_run(format_run_path("jobs", id), "cancel", Job)

    async def read_job_logs(
        self, id: str, *, rank: int = 0, offset: int = 0, restart: int | None = None
    ) -> bytes:
        """Return the next chunk of a rank's output from `offset`, or no bytes at its end."""
        return await self._read_run_logs(format_run_path("jobs", id), rank, offset, restart)

    async def read_job_log_chunks(
        self, id: str, offsets: Mapping[int, int], *, restart: int | None = None
    ) -> dict[int, bytes]:
        """Return the next chunks of up to 512 ranks, from their `offsets`. The result is empty at the end."""
        return await self._read_log_chunks(format_run_path("jobs", id), offsets, restart)

    async def _create_urgent_spec(self, source: _CommandSource, **fields: Any) -> UrgentSpec:
        """A script waits for the reading of the clock, which `_send_urgent` then uses too."""
        deadline_s = None
        if source.is_batch_script:
            timeout_s = parse_duration("deadline_s", fields["deadline_s"])
            deadline_s = read_clock_s() + timeout_s - min(MAX_ANSWER_MARGIN_S, timeout_s / 20)
            reading = await self._clock_reader.read_clock(deadline_s, _get_clock_timeout(timeout_s))
            if reading.has_script_bridge:
                source, fields["is_batch_script"] = source._replace(is_batch_script=False), True
        return await source.create_spec(self._session, UrgentSpec, fields, deadline_s)

    async def _request_nodes(
        self,
        path: str,
        spec: RequestBody,
        on_progress: Callable[[UrgentRequest], object] | None = None,
    ) -> UrgentRequest:
        submit_time = time.time()
        try:
            return await self._send_urgent(path, spec, read_clock_s(), True, on_progress)
        except UnavailableError as error:
            return _create_unavailable_answer(spec, submit_time, str(error))

    async def _send_urgent(
        self,
        path: str,
        spec: RequestBody,
        sent_at_s: float,
        check_program: bool,
        on_progress: Callable[[UrgentRequest], object] | None,
    ) -> UrgentRequest:
        window_s = max(0.0, spec.deadline_s - (spec.start_after_s if isinstance(spec, UrgentSpec) else 0.0))
        deadline_s = sent_at_s + spec.deadline_s - min(MAX_ANSWER_MARGIN_S, window_s / 20)
        timeout_s = min(RESPONSE_TIMEOUT_FRACTION * spec.deadline_s, MAX_RESPONSE_TIMEOUT_S)
        reading = await self._clock_reader.read_clock(deadline_s, _get_clock_timeout(spec.deadline_s))
        spec = msgspec.structs.replace(spec, sent_cluster_time_s=reading.clock.convert_time(sent_at_s))
        wait_s = URGENT_LONG_POLL_S if on_progress else max(URGENT_LONG_POLL_S, timeout_s)
        delay_s = 0.0  # Of the latest response, beyond its long poll. A slow store delays the next as well.
        answer = None
        try:
            while True:
                polled_at_s = read_clock_s()
                answer = await self._session.request(
                    "POST",
                    path,
                    UrgentRequest,
                    spec,
                    query={
                        "clock_id": reading.id,
                        "check_program": None if check_program else "false",
                    },
                    wait_s=wait_s,
                    response_timeout_s=max(RESPONSE_TIMEOUT_S, timeout_s),
                    server_delay_s=min(RESPONSE_DELAY_FACTOR * delay_s, MAX_RESPONSE_TIMEOUT_S),
                    deadline_s=deadline_s,
                    watches_leader=True,
                )
                if answer.status != "pending":
                    return answer
                delay_s = read_clock_s() - polled_at_s - wait_s
                if on_progress is not None:
                    on_progress(answer)
                await self._session.sleep_until(min(polled_at_s + MIN_POLL_INTERVAL_S, deadline_s))
        except UnavailableError:
            if answer is None or not (answer.ranks or (answer.pilot and answer.nodes)):
                raise
            step = "the pilot's attachment" if answer.pilot else "the start of the command"
            reason = f"its nodes were committed, but not all have confirmed {step} in time"
            return msgspec.structs.replace(answer, status="unavailable", reason=reason)

    async def _stop_run(self, path: str, action: str, run_type: type[RunT]) -> RunT:
        run = await self._session.request("POST", f"{path}/{action}", run_type, is_ordered=True)
        return await self._wait_for_run(path, run_type, None) if _has_open_ranks(run) else run

    async def _wait_for_run(
        self,
        path: str,
        run_type: type[RunT],
        timeout_s: DurationLike | None,
        on_progress: Callable[[RunT], object] | None = None,
    ) -> RunT:
        async def is_done(run: RunT) -> bool:
            return has_ended(run)

        return await wait_until(
            self._session,
            lambda wait_s, deadline_s: self._session.request(
                "GET", path, run_type, wait_s=wait_s, deadline_s=deadline_s
            ),
            is_done,
            lambda run: f"{run.id} is {run.state}",
            timeout_s,
            on_progress,
        )

    async def _read_run_logs(self, path: str, rank: int, offset: int, restart: int | None) -> bytes:
        query = {"rank": rank, "offset": offset, "restart": restart}
        return await self._session.request(
            "GET", f"{path}/logs", bytes, query=query, response_timeout_s=LOG_RESPONSE_TIMEOUT_S
        )

    async def _read_log_chunks(
        self, path: str, offsets: Mapping[int, int], restart: int | None
    ) -> dict[int, bytes]:
        body = create_spec(LogOffsets, offsets=list(offsets.items()), restart=restart)
        chunks = await self._session.request(
            "POST", f"{path}/logs", list[LogChunk], body, response_timeout_s=LOG_RESPONSE_TIMEOUT_S
        )
        return {chunk.rank: chunk.data for chunk in chunks}


def _create_query(
    states: Sequence[str] | None = None,
    user: str | None = None,
    since: TimeLike | None = None,
    until: TimeLike | None = None,
) -> dict[str, Any]:
    state = states if isinstance(states, str) else ",".join(states or ())
    return {
        "state": state or None,
        "user": user,
        "since": parse_time("since", since),
        "until": parse_time("until", until),
    }


def _get_clock_timeout(deadline_s: float) -> float:
    return max(CLOCK_RESPONSE_TIMEOUT_S, min(RESPONSE_TIMEOUT_FRACTION * deadline_s, MAX_RESPONSE_TIMEOUT_S))


def _has_open_ranks(run: Run) -> bool:
    is_array_running = isinstance(run, Job) and "running" in run.array_counts
    return is_array_running or any(rank.state in OPEN_RANK_STATES for rank in run.ranks)


def has_ended(run: Run) -> bool:
    """Return whether the state of `run` is final, and each of its ranks is proven ended or is lost."""
    return run.state in ENDED_STATES and not _has_open_ranks(run)


def format_run_path(collection: Collection, id: str) -> str:
    """`id` may be `ID@USER`, for the run of another user."""
    run_id, separator, user = id.partition("@")
    return f"/v1/{collection}/{validate_name('id', run_id)}{separator}{quote(user, safe='')}"


def select_run_id(prefix: str, id: str | None) -> str:
    return f"{prefix}-{os.urandom(6).hex()}" if id is None else validate_name("id", id)


def _create_unavailable_answer(spec: RequestBody, submit_time: float, cause: str) -> UrgentRequest:
    return UrgentRequest(
        id=spec.id,
        user="",
        state="unknown",
        status="unavailable",
        requested_node_count=spec.nodes,
        secured_node_count=0,
        nodes=[],
        argv=spec.command.argv if isinstance(spec, UrgentSpec) else (),
        walltime_s=0.0 if isinstance(spec, UrgentResize) else spec.walltime_s,
        pilot=None if isinstance(spec, UrgentSpec) else spec.name,
        reason=f"the outcome is unknown, and `nodelease urgent show {spec.id}` tells it later: {cause}",
        submit_time=submit_time,
        deadline_time=submit_time + spec.deadline_s,
        start_time=None,
        end_time=None,
        ranks=[],
    )
