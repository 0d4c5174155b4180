"""The SDK's methods for urgent requests and batch jobs."""

import functools
import os
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Literal, TypedDict, TypeVar, Unpack
from urllib.parse import quote

import msgspec

from nodelease.client.cluster_clock import ClockReader
from nodelease.client.inheritance import Export
from nodelease.client.session import RESPONSE_TIMEOUT_S, Session
from nodelease.client.specs import DurationLike, PathLike, create_command, create_spec
from nodelease.client.waiting import MIN_POLL_INTERVAL_S, wait_until
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.message import SignalTarget
from nodelease.protocol.resources import (
    OPEN_RANK_STATES,
    Extension,
    Job,
    JobSpec,
    LogChunk,
    LogOffsets,
    Run,
    UrgentEstimate,
    UrgentRequest,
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
Collection = Literal["urgent", "jobs"]


class RunOptions(TypedDict, total=False):
    """The options of both urgent requests and jobs, which `RunSpec` describes. None selects the default."""

    priority: int | None
    labels: Mapping[str, str] | None
    gpus: int | None
    memory_mb: int | None
    same_label: str | None
    ranks_per_node: int | None
    is_once: bool
    kill_on_failure: bool
    restarts: int | None
    signal_number: int | None
    notice_s: DurationLike | None
    signal_target: SignalTarget | None


class RunMethods:
    _session: Session

    @functools.cached_property
    def _clock_reader(self) -> ClockReader:
        return ClockReader(self._session)

    async def request_urgent(
        self,
        command: Sequence[str],
        *,
        nodes: int,
        deadline_s: DurationLike,
        walltime_s: DurationLike,
        grace_s: DurationLike | None = None,
        min_nodes: int | None = None,
        id: str | None = None,
        start_after_s: DurationLike | None = None,
        working_directory: PathLike | None = None,
        environment: Mapping[str, str] | None = None,
        export: Export = "ALL",
        is_batch_script: bool = False,
        is_immediate: bool = False,
        check_program: bool = True,
        on_progress: Callable[[UrgentRequest], object] | None = None,
        **options: Unpack[RunOptions],
    ) -> UrgentRequest:
        """Take `nodes` nodes and start `command` on each. Returns by the deadline.

        With `is_batch_script`, `command` is a Slurm script and its arguments, and one job gets the nodes.
        With `check_program`, a program that the nodes lack is an `InvalidInputError`.
        `on_progress` gets the request while it is pending, and must return quickly.

        The result's `status` is "granted", "refused" or "unavailable". The last means that the outcome is
        unknown; `get_urgent` tells it later.
        """
        spec = create_spec(
            UrgentSpec,
            id=select_run_id("urgent", id),
            nodes=nodes,
            deadline_s=deadline_s,
            walltime_s=walltime_s,
            command=create_command(command, working_directory, environment, export),
            grace_s=grace_s,
            min_nodes=min_nodes,
            start_after_s=start_after_s,
            is_batch_script=is_batch_script,
            is_immediate=is_immediate,
            **options,
        )
        submit_time = time.time()
        try:
            return await self._send_urgent(spec, check_program, on_progress)
        except UnavailableError as error:
            return _create_unavailable_answer(spec, submit_time, str(error))

    async def estimate_urgent(
        self,
        command: Sequence[str] | None = None,
        *,
        nodes: int,
        deadline_s: DurationLike,
        walltime_s: DurationLike,
        grace_s: DurationLike | None = None,
        min_nodes: int | None = None,
        start_after_s: DurationLike | None = None,
        working_directory: PathLike | None = None,
        environment: Mapping[str, str] | None = None,
        export: Export = "ALL",
        is_batch_script: bool = False,
        is_immediate: bool = False,
        check_program: bool = True,
        **options: Unpack[RunOptions],
    ) -> UrgentEstimate:
        """Return what `request_urgent` would get and cost now, or raise its error. Nothing changes."""
        spec = create_spec(
            UrgentSpec,
            id=select_run_id("estimate", None),
            nodes=nodes,
            deadline_s=deadline_s,
            walltime_s=walltime_s,
            command=create_command(command, working_directory, environment, export)
            if command
            else {"argv": ["true"]},
            grace_s=grace_s,
            min_nodes=min_nodes,
            start_after_s=start_after_s,
            is_batch_script=is_batch_script,
            is_immediate=is_immediate,
            **options,
        )
        query = {"check_program": None if command and check_program else "false"}
        return await self._session.request("POST", "/v1/urgent/estimate", UrgentEstimate, spec, query=query)

    async def get_urgent(self, id: str) -> UrgentRequest:
        return await self._session.request("GET", format_run_path("urgent", id), UrgentRequest)

    async def list_urgent(self) -> list[UrgentRequest]:
        return await self._session.request("GET", "/v1/urgent", list[UrgentRequest])

    async def wait_for_urgent(
        self,
        id: str,
        *,
        timeout_s: DurationLike | None = None,
        on_progress: Callable[[UrgentRequest], object] | None = None,
    ) -> UrgentRequest:
        """Wait until the request is refused or its command has ended on every node."""
        return await self._wait_for_run(format_run_path("urgent", id), UrgentRequest, timeout_s, on_progress)

    async def release_urgent(self, id: str) -> UrgentRequest:
        """Kill the command, and give the nodes back. Returns when each rank is proven ended or is lost."""
        return await self._stop_run(format_run_path("urgent", id), "release", UrgentRequest)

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
        nodes: int,
        walltime_s: DurationLike,
        id: str | None = None,
        working_directory: PathLike | None = None,
        environment: Mapping[str, str] | None = None,
        export: Export = "ALL",
        **options: Unpack[RunOptions],
    ) -> Job:
        """Queue a batch job that runs `command` once on each of its nodes."""
        spec = create_spec(
            JobSpec,
            id=select_run_id("job", id),
            nodes=nodes,
            walltime_s=walltime_s,
            command=create_command(command, working_directory, environment, export),
            **options,
        )
        return await self._session.request("POST", "/v1/jobs", Job, spec, is_ordered=True)

    async def get_job(self, id: str) -> Job:
        return await self._session.request("GET", format_run_path("jobs", id), Job)

    async def list_jobs(self) -> list[Job]:
        return await self._session.request("GET", "/v1/jobs", list[Job])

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

    async def _send_urgent(
        self, spec: UrgentSpec, check_program: bool, on_progress: Callable[[UrgentRequest], object] | None
    ) -> UrgentRequest:
        sent_at_s = read_clock_s()
        window_s = max(0.0, spec.deadline_s - spec.start_after_s)
        deadline_s = sent_at_s + spec.deadline_s - min(MAX_ANSWER_MARGIN_S, window_s / 20)
        timeout_s = min(RESPONSE_TIMEOUT_FRACTION * spec.deadline_s, MAX_RESPONSE_TIMEOUT_S)
        reading = await self._clock_reader.read_clock(deadline_s, max(CLOCK_RESPONSE_TIMEOUT_S, timeout_s))
        spec = msgspec.structs.replace(spec, sent_cluster_time_s=reading.clock.convert_time(sent_at_s))
        wait_s = URGENT_LONG_POLL_S if on_progress else max(URGENT_LONG_POLL_S, timeout_s)
        delay_s = 0.0  # Of the latest response, beyond its long poll. A slow store delays the next as well.
        answer = None
        try:
            while True:
                polled_at_s = read_clock_s()
                answer = await self._session.request(
                    "POST",
                    "/v1/urgent",
                    UrgentRequest,
                    spec,
                    query={
                        "clock_id": reading.id,
                        "check_program": None if check_program else "false",
                    },
                    wait_s=wait_s,
                    response_timeout_s=min(
                        max(RESPONSE_TIMEOUT_S, timeout_s, RESPONSE_DELAY_FACTOR * delay_s),
                        MAX_RESPONSE_TIMEOUT_S,
                    ),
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
            if answer is None or not answer.ranks:
                raise
            reason = "its nodes were committed, but not all have confirmed the start of the command in time"
            return msgspec.structs.replace(answer, status="unavailable", reason=reason)

    async def _stop_run(self, path: str, action: str, run_type: type[RunT]) -> RunT:
        run = await self._session.request("POST", f"{path}/{action}", run_type, is_ordered=True)
        is_stopping = any(rank.state in OPEN_RANK_STATES for rank in run.ranks)
        return await self._wait_for_run(path, run_type, None) if is_stopping else run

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


def has_ended(run: Run) -> bool:
    """Return whether the state of `run` is final, and each of its ranks is proven ended or is lost."""
    return run.state in ENDED_STATES and not any(rank.state in OPEN_RANK_STATES for rank in run.ranks)


def format_run_path(collection: Collection, id: str) -> str:
    """`id` may be `ID@USER`, for the run of another user."""
    run_id, separator, user = id.partition("@")
    return f"/v1/{collection}/{validate_name('id', run_id)}{separator}{quote(user, safe='')}"


def select_run_id(prefix: str, id: str | None) -> str:
    return f"{prefix}-{os.urandom(6).hex()}" if id is None else validate_name("id", id)


def _create_unavailable_answer(spec: UrgentSpec, submit_time: float, cause: str) -> UrgentRequest:
    return UrgentRequest(
        id=spec.id,
        user="",
        state="unknown",
        status="unavailable",
        requested_node_count=spec.nodes,
        secured_node_count=0,
        nodes=[],
        argv=spec.command.argv,
        walltime_s=spec.walltime_s,
        reason=f"the outcome is unknown, and `nodelease urgent show {spec.id}` tells it later: {cause}",
        submit_time=submit_time,
        deadline_time=submit_time + spec.deadline_s,
        start_time=None,
        end_time=None,
        ranks=[],
    )
