"""The SDK's methods for tasks."""

import contextlib
import math
import os
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import Literal

import msgspec

from nodelease.client import result_directories
from nodelease.client.inheritance import Export, capture_inheritance
from nodelease.client.pilots import PilotMethods
from nodelease.client.session import RESPONSE_TIMEOUT_S
from nodelease.client.specs import (
    DurationLike,
    PathLike,
    create_argv,
    create_spec,
    encode_json,
    resolve_directory,
)
from nodelease.client.waiting import wait_until
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import (
    InvalidInputError,
    NodeleaseError,
    NotFoundError,
    RefusedError,
    UnavailableError,
)
from nodelease.protocol.tasks import (
    MAX_SUBMISSION_BYTES,
    MAX_SUBMISSION_ENTRIES,
    KeySelection,
    LeaseRenewal,
    Receipt,
    Resubmission,
    ResultPage,
    StdoutDeletion,
    Submission,
    Task,
    TaskDetail,
    TaskPage,
    TaskResult,
    TaskSelection,
    TaskSpec,
    TaskState,
    TaskSummary,
)
from nodelease.protocol.validation import create_validation_error

PAGE_SIZE = 10_000
RESUBMISSION_TIMEOUT_PER_TASK_S = 0.0005

OutputStream = Literal["stdout", "stderr"]


def count_unfinished_tasks(summary: TaskSummary) -> int:
    return summary.counts.get("queued", 0) + summary.counts.get("running", 0)


class TaskMethods(PilotMethods):
    async def submit_tasks(
        self,
        pilot: str,
        tasks: Iterable[TaskSpec | Sequence[str]],
        *,
        key: str | None = None,
        working_directory: PathLike | None = None,
        environment: Mapping[str, str] | None = None,
        export: Export = "ALL",
        result_directory: PathLike | None = None,
    ) -> Receipt:
        """Accept all of `tasks` durably, or none. Each is a `TaskSpec` or a list of arguments.

        The same `key` and content again is the same submission, also from another process. With
        `result_directory`, each attempt gets a `NODELEASE_RESULT_DIRECTORY`, and that of the recorded
        success becomes `result_directory/ID`.
        """
        base_directory = resolve_directory(working_directory)
        specs: Iterable[TaskSpec] = (_resolve_task(task, base_directory) for task in tasks)
        query = {}
        if result_directory is not None:
            query["staging_directory"] = result_directories.get_staging_directory(pilot, result_directory)
            specs = result_directories.add_result_directory(specs, pilot, result_directory)
        submission = create_spec(
            Submission,
            key=os.urandom(16).hex() if key is None else key,
            tasks=[],
            working_directory=base_directory,
            environment=dict(environment or {}),
            inheritance=capture_inheritance(export),
        )
        encoded_specs, has_keyless_entry = _encode_specs(specs)
        submission = msgspec.structs.replace(submission, tasks=encoded_specs)
        is_new = key is None and has_keyless_entry
        try:
            return await self._send_submission(pilot, "", submission, query, is_new=is_new)
        except UnavailableError as error:
            raise UnavailableError(
                f"{error}; the tasks may be accepted, so repeat only with $key", key=submission.key
            ) from None

    async def publish_results(self, pilot: str, result_directory: PathLike) -> list[int]:
        """Make the renames to `result_directory/ID` that succeeded tasks still lack, and return the ids."""
        return await result_directories.publish_results(
            pilot, result_directory, partial(self.get_task, pilot)
        )

    async def resubmit_failed_tasks(
        self,
        pilot: str,
        task_ids: Iterable[int | tuple[int, int]] | None = None,
        *,
        includes_dependents: bool = False,
    ) -> Receipt:
        """Add a copy, with a new id, of each failed task among `task_ids` that has no copy yet.

        A copy that has failed or was cancelled is copied again. `task_ids` is as for `cancel_tasks`.
        `includes_dependents` also copies the tasks that those failures cancelled. They wait for the copies.
        """
        body = Resubmission(
            key=os.urandom(16).hex(),
            selection=_select_tasks(task_ids),
            includes_dependents=includes_dependents,
        )
        queue_ids = self._create_queue_ids()
        summary = await self._session.request(
            "GET", "/summary", TaskSummary, pilot=pilot, queue_ids=queue_ids
        )
        counts = summary.counts
        task_count = min(counts.get("failed", 0) + counts.get("cancelled", 0), MAX_SUBMISSION_ENTRIES)
        return await self._send_submission(
            pilot,
            "/resubmit",
            body,
            is_new=True,
            work_s=task_count * RESUBMISSION_TIMEOUT_PER_TASK_S,
            queue_ids=queue_ids,
        )

    async def find_task_keys(self, pilot: str, keys: Iterable[str]) -> dict[str, tuple[int, int]]:
        """Return the first and last id that each of `keys` names in `after`. Unknown keys are omitted."""
        body = create_spec(KeySelection, keys=list(keys))
        return await self._session.request("POST", "/keys", dict[str, tuple[int, int]], body, pilot=pilot)

    async def renew_submission_lease(self, pilot: str, id: str) -> None:
        """Keep the pilot from cancelling the submissions of a lease. `LeaseRenewal` describes `id`."""
        body = create_spec(LeaseRenewal, id=id)
        await self._session.request("POST", "/leases/renew", LeaseRenewal, body, pilot=pilot)

    async def list_submission_leases(self, pilot: str) -> dict[str, float | None]:
        """Return the seconds since the last renewal, if known, of each lease that has unfinished tasks."""
        return await self._session.request("GET", "/leases", dict[str, float | None], pilot=pilot)

    async def iterate_tasks(
        self,
        pilot: str,
        *,
        state: TaskState | None = None,
        after: int | None = None,
        page_size: int = PAGE_SIZE,
    ) -> AsyncIterator[Task]:
        """Yield the tasks with an id above `after` in order, holding one page in memory."""
        queue_ids = self._create_queue_ids()
        while True:
            query = {"after": after, "limit": page_size, "state": state}
            page = await self._session.request(
                "GET", "", TaskPage, query=query, pilot=pilot, queue_ids=queue_ids
            )
            for task in page.tasks:
                yield task
            if (after := page.next_after) is None:
                return

    async def list_tasks(self, pilot: str, *, state: TaskState | None = None) -> list[Task]:
        return [task async for task in self.iterate_tasks(pilot, state=state)]

    async def get_task(self, pilot: str, task_id: int) -> TaskDetail:
        return await self._session.request("GET", f"/{task_id:d}", TaskDetail, pilot=pilot)

    async def get_task_summary(self, pilot: str) -> TaskSummary:
        return await self._session.request("GET", "/summary", TaskSummary, pilot=pilot)

    async def read_task_results(
        self, pilot: str, cursor: int | None = None, *, wait_s: float = 0.0
    ) -> ResultPage:
        """Return the tasks that finished after `cursor`, waiting up to `wait_s` for the first.

        Cursor 0 is the start of the queue. Without `cursor`, return only the present cursor.
        """
        return await self._read_result_page(pilot, cursor, wait_s, None)

    async def _read_result_page(
        self, pilot: str, cursor: int | None, wait_s: float, queue_ids: dict[str, str] | None
    ) -> ResultPage:
        query = {"cursor": cursor}
        return await self._session.request(
            "GET", "/results", ResultPage, query=query, pilot=pilot, wait_s=wait_s, queue_ids=queue_ids
        )

    async def iterate_task_results(self, pilot: str) -> AsyncIterator[TaskResult]:
        """Yield the succeeded and failed tasks in the order in which they finished, with all their stdout.

        `stdout` is None if its file was deleted, as an `Executor` does with a value that it has received.
        """
        cursor, queue_ids = 0, self._create_queue_ids()
        while (page := await self._read_result_page(pilot, cursor, 0.0, queue_ids)).next_cursor != cursor:
            cursor = page.next_cursor
            for result in page.results:
                if result.stdout is None:
                    output = bytearray()
                    with contextlib.suppress(NotFoundError):
                        while chunk := await self._session.request(
                            "GET",
                            f"/{result.task.id}/logs",
                            bytes,
                            query={"offset": len(output)},
                            pilot=pilot,
                            queue_ids=queue_ids,
                        ):
                            output += chunk
                        result.stdout = bytes(output)
                yield result

    async def wait_for_tasks(
        self,
        pilot: str,
        task_ids: Iterable[int | tuple[int, int]] | None = None,
        *,
        timeout_s: DurationLike | None = None,
        on_progress: Callable[[TaskSummary], object] | None = None,
    ) -> TaskSummary:
        """Wait until no task is queued or running, or until the pilot has ended and left some queued.

        With `task_ids`, as for `cancel_tasks`, only those tasks are awaited and counted. The wait also
        ends, with a `publication_error`, if only tasks remain whose result directories cannot be published.
        """
        method, body = ("GET", None) if task_ids is None else ("POST", _select_tasks(task_ids))

        has_ended, queue_ids = False, self._create_queue_ids()

        async def is_done(summary: TaskSummary) -> bool:
            """Only a summary from after the pilot's end has all of its results."""
            nonlocal has_ended
            if count_unfinished_tasks(summary) == 0 or (has_ended and not summary.is_pilot_active):
                return True
            if count_unfinished_tasks(summary) == summary.unpublished_count:
                return True
            has_ended = not summary.is_pilot_active and (await self.get_pilot(pilot)).state == "ended"
            return False

        return await wait_until(
            self._session,
            lambda wait_s, deadline_s: self._session.request(
                method,
                "/summary",
                TaskSummary,
                body,
                pilot=pilot,
                wait_s=0 if has_ended else wait_s,
                deadline_s=deadline_s,
                queue_ids=queue_ids,
            ),
            is_done,
            lambda summary: f"{count_unfinished_tasks(summary)} tasks of pilot {pilot} are unfinished",
            timeout_s,
            on_progress,
        )

    async def cancel_tasks(
        self, pilot: str, task_ids: Iterable[int | tuple[int, int]] | None = None
    ) -> TaskSummary:
        """Cancel tasks by id or by inclusive (first, last) range. None cancels every unfinished task."""
        return await self._change_tasks(pilot, "/cancel", _select_tasks(task_ids))

    async def purge_tasks(self, pilot: str, task_ids: Iterable[int | tuple[int, int]] | None) -> TaskSummary:
        """Delete finished tasks for good, with their output and keys. None purges every finished task.

        `task_ids` is as for `cancel_tasks`. Unfinished tasks among them are left alone.
        """
        return await self._change_tasks(pilot, "/purge", _select_tasks(task_ids))

    async def delete_stdout_files(self, pilot: str, task_ids: Iterable[int]) -> TaskSummary:
        """Delete the standard output of up to 1,000 finished tasks where it is a file, but no result."""
        body = create_spec(StdoutDeletion, task_ids=list(task_ids))
        return await self._session.request("POST", "/delete-stdout", TaskSummary, body, pilot=pilot)

    async def read_task_logs(
        self,
        pilot: str,
        task_id: int,
        *,
        stream: OutputStream = "stdout",
        attempt: int | None = None,
        offset: int = 0,
    ) -> bytes:
        """Return the next chunk of an attempt's output from `offset`, or no bytes at its end."""
        query = {"stream": stream, "attempt": attempt, "offset": offset}
        return await self._session.request("GET", f"/{task_id:d}/logs", bytes, query=query, pilot=pilot)

    def _create_queue_ids(self) -> dict[str, str]:
        """Return the `queue_ids` for the requests of one method, which must all reach the same queue."""
        return {} if self._session.queue_ids is None else self._session.queue_ids

    async def _change_tasks(self, pilot: str, path: str, selection: TaskSelection) -> TaskSummary:
        """It fetches the queue id first, so that no retry reaches a later pilot of that name."""
        if pilot not in (queue_ids := self._create_queue_ids()):
            await self._session.request("GET", "/summary", TaskSummary, pilot=pilot, queue_ids=queue_ids)
        return await self._session.request(
            "POST", path, TaskSummary, selection, pilot=pilot, is_ordered=True, queue_ids=queue_ids
        )

    async def _send_submission(
        self,
        pilot: str,
        path: str,
        body: Submission | Resubmission,
        query: Mapping[str, str] = {},
        *,
        is_new: bool,
        work_s: float = 0.0,
        queue_ids: dict[str, str] | None = None,
    ) -> Receipt:
        """`is_new` states that no earlier call can have added these tasks, but only a copy of this one.

        `work_s` is added to the timeouts.
        """
        receipt = await self._session.request(
            "POST",
            path,
            Receipt,
            body,
            query=query,
            pilot=pilot,
            is_ordered=True,
            response_timeout_s=RESPONSE_TIMEOUT_S + work_s,
            deadline_s=read_clock_s() + self._session.timeout_s + work_s if work_s else None,
            queue_ids=queue_ids,
        )
        receipt.is_duplicate &= not is_new
        if not receipt.is_pilot_active and receipt.task_count and not receipt.is_duplicate:
            # The tasks are accepted in any case. A pilot that was just started again may not know that yet.
            with contextlib.suppress(NodeleaseError):
                if (state := (await self.get_pilot(pilot)).state) in ("stopping", "ended"):
                    import logging  # Costs 3 ms, which an urgent request must not pay.

                    logging.getLogger(__name__).warning(
                        "pilot %s is %s, so the tasks wait for `nodelease pilot start %s --nodes N`",
                        pilot,
                        state,
                        pilot,
                    )
        return receipt


def _select_tasks(task_ids: Iterable[int | tuple[int, int]] | None) -> TaskSelection:
    """Return sorted ranges, with consecutive ids joined."""
    if task_ids is None:
        return TaskSelection()
    items = [(ids, ids) if isinstance(ids, int) else ids for ids in task_ids]
    ranges: list[tuple[int, int]] = []
    for first, last in sorted(create_spec(TaskSelection, id_ranges=items).id_ranges or ()):
        is_joined = ranges and ranges[-1][0] <= ranges[-1][1] == first - 1 and first <= last
        ranges.append((ranges.pop()[0] if is_joined else first, last))
    return TaskSelection(id_ranges=ranges)


def _encode_specs(specs: Iterable[TaskSpec]) -> tuple[list[msgspec.Raw], bool]:
    """Return the JSON of each, and whether one has no key. It stops reading `specs` at the pilot's limits."""
    encoded_specs: list[msgspec.Raw] = []
    byte_count, has_keyless_entry = 0, False
    for index, spec in enumerate(specs):
        encoded_specs.append(msgspec.Raw(encode_json(spec)))
        _validate_spec(spec, index)
        byte_count += len(encoded_specs[-1]) + 1
        has_keyless_entry |= spec.key is None
        if len(encoded_specs) > MAX_SUBMISSION_ENTRIES or byte_count > MAX_SUBMISSION_BYTES:
            raise RefusedError(
                f"the submission has more than {MAX_SUBMISSION_ENTRIES} entries or {MAX_SUBMISSION_BYTES} "
                "bytes, and none was submitted; split it, or use an array"
            )
    return encoded_specs, has_keyless_entry


def _validate_spec(spec: TaskSpec, index: int) -> None:
    """A pilot cannot refuse bytes, which are a Base64 string in JSON, or NaN, which is null."""
    if spec.array is not None and not spec.array:  # A pilot of release 0.5.0 would run one task.
        raise InvalidInputError(
            f"tasks[{index}].array={spec.array!r} has no index; omit the entry, or the field for one task"
        )
    document = msgspec.to_builtins(spec, builtin_types=(bytes, bytearray, memoryview))
    for name in ("estimate_s", "time_limit_s"):
        if document.get(name) == math.inf:  # It is null too, which has the same meaning.
            del document[name]
    try:
        msgspec.convert(document, TaskSpec)
    except msgspec.ValidationError as error:
        raise create_validation_error(error, document, TaskSpec, f"tasks[{index}]") from None


def _resolve_task(task: TaskSpec | Sequence[str], base_directory: str) -> TaskSpec:
    if not isinstance(task, TaskSpec):
        if isinstance(task, str):
            raise InvalidInputError(f"tasks contains the string {task!r}; each task is a list of arguments")
        return create_spec(TaskSpec, command=create_argv(task))
    if task.working_directory is None:
        return task
    directory = os.path.join(base_directory, os.path.expanduser(task.working_directory))
    return msgspec.structs.replace(task, working_directory=directory)
