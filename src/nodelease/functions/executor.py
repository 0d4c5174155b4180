"""`concurrent.futures.Executor` on a pilot's task queue."""

import atexit
import concurrent.futures
import contextlib
import itertools
import logging
import os
import signal
import sys
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import BrokenExecutor, CancelledError, Future
from dataclasses import dataclass
from functools import partial
from operator import attrgetter
from pathlib import Path
from typing import Any, ParamSpec, TypeVar

from msgspec.structs import replace

from nodelease.client.client import QueueClient
from nodelease.client.config import load_client_config
from nodelease.client.inheritance import Export, capture_inheritance
from nodelease.client.specs import PathLike, create_spec, encode_json, resolve_directory
from nodelease.client.tasks import OutputStream, count_unfinished_tasks
from nodelease.functions import payloads
from nodelease.functions.caller_state import (
    ARGUMENTS_VARIABLE,
    DIRECTORY_VARIABLE,
    ORIGINS_VARIABLE,
    encode_arguments,
    encode_origins,
    encode_variable,
)
from nodelease.functions.dask_guards import get_hash_seed, pickle_call, select_task_shuffle
from nodelease.functions.initializer import INITIALIZER_VARIABLE
from nodelease.functions.module_path import add_module_path
from nodelease.functions.open_files import PATTERNS_VARIABLE, encode_patterns
from nodelease.functions.payload_files import PayloadFiles
from nodelease.protocol.commands import PAYLOAD_VARIABLE
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, NotFoundError, UnavailableError
from nodelease.protocol.inheritance import Inheritance
from nodelease.protocol.message import KEEP_WARM_VARIABLE
from nodelease.protocol.tasks import MAX_NAME_LENGTH, TaskResult, TaskSpec

TASK_OPTIONS = (
    "slots",
    "memory_mb",
    "gpus",
    "priority",
    "retries",
    "estimate_s",
    "time_limit_s",
    "name",
    "preempt",
)
MAX_BATCH_CALLS = 500  # For one submission.
RESULT_WAIT_S = 1.0  # A paused pilot process is noticed only after this long poll.
# Between two reads of results while a backlog keeps the slots busy. Each read costs the pilot a commit.
BACKLOG_READ_INTERVAL_S = 0.05
RETRY_INTERVAL_S = 0.5
READER_THREAD_COUNT = 16  # For results that are files.
MAX_INLINE_INITIALIZER_BYTES = 2**13  # Each launch of a call carries it.
MAX_LOG_EXCERPT_BYTES = 2000
EXIT_TIMEOUT_S = 30.0  # For each batch that is unsent at the program's exit.

ParametersT = ParamSpec("ParametersT")
ValueT = TypeVar("ValueT")


class TaskFailedError(NodeleaseError):
    """A call ended without a value or an exception: its worker died, or it reached `time_limit_s`."""


class _CallFuture(Future[Any]):
    def result(self, timeout: float | None = None) -> Any:
        """`Future.result` returns None for an exception that is false, such as one whose `len` is 0."""
        value = super().result(timeout)
        if value is None and (error := self.exception()) is not None:
            raise error
        return value


@dataclass(eq=False, slots=True)
class _Call:
    future: Future[Any]
    spec: TaskSpec
    payload_path: Path | None
    inheritance: Inheritance  # The caller's environment and umask at `submit`.
    environment: dict[str, str]  # The executor's, with the caller's module path at `submit`.
    working_directory: str  # The executor's, or else the caller's at `submit`.


class Executor(concurrent.futures.Executor):
    """Runs each call as a task of `pilot`, on a worker process that stays alive between calls.

    `task_options` are the `TASK_OPTIONS` fields of `TaskSpec`. Calls above 16 KiB are files in
    `payload_directory` (default: `working_directory`), which the nodes must share with this process.
    A call fails if it returns with a file open for writing, unless the path matches one of the glob patterns
    `allowed_open_files`, as by `PurePath.match`. Nothing flushes or closes such a file.
    Each worker calls `initializer(*initargs)` before its first call. If that raises, so does the call, and
    the next call starts a new worker. With an initializer or `preempt`, idle workers stay beside other tasks.
    """

    def __init__(
        self,
        pilot: str,
        config_path: PathLike | None = None,
        *,
        working_directory: PathLike | None = None,
        payload_directory: PathLike | None = None,
        environment: Mapping[str, str] | None = None,
        export: Export = "ALL",
        allowed_open_files: Iterable[PathLike] = (),
        initializer: Callable[..., object] | None = None,
        initargs: Iterable[Any] = (),
        **task_options: Any,
    ) -> None:
        if initializer is not None and not callable(initializer):
            raise TypeError(f"{initializer=} is not callable")
        if (initargs := tuple(initargs)) and initializer is None:
            raise InvalidInputError(
                "initargs has values, but initializer=None; name the function that takes them"
            )
        self.pilot = pilot
        self._task_options = task_options
        # The random argument keeps workers with modules of an earlier run from serving this executor.
        self._command = (sys.executable, "-P", "-m", "nodelease.functions.worker", os.urandom(8).hex())
        self._default_spec = self._create_spec({})
        self._working_directory = resolve_directory(working_directory) if working_directory else None
        self._environment = {"PYTHONHASHSEED": get_hash_seed(), **(environment or {})}
        self._environment[PATTERNS_VARIABLE] = encode_patterns(allowed_open_files)
        self._module_directory = os.getcwd()
        self._export = export
        capture_inheritance(export)  # An invalid `export` raises here, and not in each future.
        self._client = QueueClient(config_path)
        self._cursor = self._client.read_task_results(pilot).next_cursor
        self._environment[PAYLOAD_VARIABLE] = resolve_directory(payload_directory or self._working_directory)
        self._payload_files = PayloadFiles(
            Path(self._environment[PAYLOAD_VARIABLE]),
            f"{load_client_config(config_path).endpoints}/{pilot}",
        )
        self._payload_files.delete_abandoned_files(
            lambda: count_unfinished_tasks(self._client.get_task_summary(pilot)) > 0
        )
        # Dask reads this attribute as its limit of calls in flight. Twice the slots keeps the queue filled.
        slots = max((node.slots for node in self._client.list_nodes()), default=1)
        self._max_workers = 2 * max(slots, 1) * self._client.get_pilot(pilot).spec.node_limit
        self._initializer_path = None
        if initializer is not None:
            data, write_file = pickle_call((initializer, initargs, {})), self._payload_files.write_file
            self._environment[INITIALIZER_VARIABLE], self._initializer_path = encode_variable(
                data, write_file, MAX_INLINE_INITIALIZER_BYTES, level=0
            )
        if initializer is not None or self._default_spec.preempt:
            self._environment[KEEP_WARM_VARIABLE] = "1"
        arguments, self._arguments_path = encode_arguments(self._payload_files.write_file)
        self._environment[ARGUMENTS_VARIABLE] = arguments
        self._dask_settings = select_task_shuffle()

        self._condition = threading.Condition()  # Guards the attributes below.
        self._unsent_calls: deque[_Call] = deque()
        self._sent_calls: dict[int, _Call] = {}  # By task id.
        self._batch_in_flight: list[_Call] | None = None
        self._is_shut_down = False
        self._is_cancel_requested = False
        self._is_sender_finished = False
        self._error: BaseException | None = None
        self._threads = [
            threading.Thread(target=self._run_thread, args=(loop,), name="nodelease-executor", daemon=True)
            for loop in (self._send_calls, self._receive_results)
        ]
        for thread in self._threads:
            thread.start()
        self._pid = os.getpid()
        atexit.register(self._wait_until_sent)

    def submit(
        self, fn: Callable[ParametersT, ValueT], /, *args: ParametersT.args, **kwargs: ParametersT.kwargs
    ) -> Future[ValueT]:
        return self.submit_with_options({}, fn, *args, **kwargs)

    def submit_with_options(
        self,
        task_options: Mapping[str, Any],
        fn: Callable[ParametersT, ValueT],
        /,
        *args: ParametersT.args,
        **kwargs: ParametersT.kwargs,
    ) -> Future[ValueT]:
        """Like `submit`, with `task_options` that override those of the executor."""
        spec = self._create_spec(task_options) if task_options else self._default_spec
        inheritance = capture_inheritance(self._export)
        working_directory = self._working_directory or resolve_directory(None)
        request, payload_path = payloads.encode_call((fn, args, kwargs), self._payload_files.write_file)
        call = _Call(
            _CallFuture(),
            replace(spec, worker_request=request, name=spec.name or get_function_name(fn)),
            payload_path,
            inheritance,
            add_module_path(self._environment, self._module_directory) | {ORIGINS_VARIABLE: encode_origins()},
            working_directory,
        )
        with self._condition:
            if self._error is None and not self._is_shut_down:
                self._unsent_calls.append(call)
                self._condition.notify_all()
                return call.future
        self._payload_files.delete_file(call.payload_path)
        if self._error is not None:
            raise BrokenExecutor(f"the executor of pilot {self.pilot} has failed: {self._error}")
        raise RuntimeError("cannot schedule new futures after shutdown")

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """`cancel_futures` also kills running calls. Their futures raise `CancelledError`."""
        atexit.unregister(self._wait_until_sent)
        with self._condition:
            self._is_shut_down = True
            self._dask_settings.close()
            self._is_cancel_requested |= cancel_futures
            unsent_calls = list(self._unsent_calls) if cancel_futures else []
            self._condition.notify_all()
        for call in unsent_calls:
            call.future.cancel()
        if cancel_futures:
            self._wait_for_batch()
            with self._condition:
                task_ids = list(self._sent_calls)
            if task_ids:
                with contextlib.suppress(NotFoundError):  # The pilot was deleted with its tasks.
                    self._client.cancel_tasks(self.pilot, task_ids)
        if wait:
            self._join_threads()
        elif not self._is_cancel_requested:  # As with every executor, the program's exit waits for the calls.
            threading.Thread(target=self._join_threads, name="nodelease-shutdown", daemon=False).start()

    def _join_threads(self) -> None:
        for thread in self._threads:
            thread.join()

    def _wait_until_sent(self) -> None:
        """At an exit without `shutdown`, let the queue accept the calls. They then run on their own."""
        if os.getpid() != self._pid:
            return
        with self._condition:
            while count := len(self._unsent_calls) + len(self._batch_in_flight or ()):
                if not self._condition.wait(EXIT_TIMEOUT_S):
                    logging.getLogger(__name__).error(
                        "pilot %s does not answer, so %d calls may never run", self.pilot, count
                    )
                    return

    def _create_spec(self, task_options: Mapping[str, Any]) -> TaskSpec:
        options = {**self._task_options, **task_options}
        if unknown_names := sorted(options.keys() - set(TASK_OPTIONS)):
            raise InvalidInputError(f"unknown task options {unknown_names}; expected {list(TASK_OPTIONS)}")
        encode_json(str(options.get("name")))  # A name that is not UTF-8 would fail the call's whole batch.
        return create_spec(TaskSpec, command=self._command, **options)

    def _run_thread(self, loop: Callable[[], None]) -> None:
        """Run `loop`. If it raises, fail every unfinished future."""
        try:
            loop()
        except BaseException as error:
            with self._condition:
                self._error = self._error or error
                self._condition.notify_all()
                unsent_calls = [call for call in self._unsent_calls if self._start_call(call)]
                self._unsent_calls.clear()
            self._wait_for_batch()
            with self._condition:
                calls, self._sent_calls = [*unsent_calls, *self._sent_calls.values()], {}
            for call in calls:
                self._fail_call(
                    call, BrokenExecutor(f"the executor of pilot {self.pilot} has failed: {error!r}")
                )

    def _send_calls(self) -> None:
        while True:
            with self._condition:
                self._condition.wait_for(lambda: self._unsent_calls or self._is_shut_down or self._error)
                if not self._unsent_calls:
                    self._is_sender_finished = True
                    self._condition.notify_all()
                    return
                # A submission has one environment and directory, so the batch ends where they change.
                get_settings = attrgetter("inheritance", "environment", "working_directory")
                _, group = next(itertools.groupby(self._unsent_calls, get_settings))
                call_count = len(list(itertools.islice(group, MAX_BATCH_CALLS)))
                calls = [self._unsent_calls.popleft() for _ in range(call_count)]
                if self._is_cancel_requested:
                    for call in calls:
                        call.future.cancel()
                batch = self._batch_in_flight = [call for call in calls if self._start_call(call)]
            self._send_batch(batch)

    def _send_batch(self, batch: list[_Call]) -> None:
        failures: dict[_Call, Exception] = {}
        sent_calls = self._submit_calls(batch, failures) if batch else {}
        with self._condition:
            self._sent_calls.update(sent_calls)
            self._batch_in_flight = None
            self._condition.notify_all()
        for call, failure in failures.items():
            self._fail_call(call, failure)

    def _submit_calls(self, calls: list[_Call], failures: dict[_Call, Exception]) -> dict[int, _Call]:
        """Return the accepted calls by task id. A call that fits no node fails only those of its size."""
        submit_tasks = partial(
            self._client.submit_tasks,
            self.pilot,
            [call.spec for call in calls],
            key=self._create_submission_key(),
            working_directory=calls[0].working_directory,
            environment=calls[0].environment | {DIRECTORY_VARIABLE: calls[0].working_directory},
            export=calls[0].inheritance,
        )
        try:
            id_ranges = retry_while_unavailable(submit_tasks).id_ranges
            return {first: call for (first, _), call in zip(id_ranges, calls, strict=True)}
        except Exception as error:
            groups = defaultdict(list)
            for call in calls:
                groups[call.spec.slots, call.spec.memory_mb, call.spec.gpus].append(call)
            if len(groups) == 1 or not isinstance(error, InvalidInputError):
                failures.update(dict.fromkeys(calls, error))
                return {}
        return dict(item for group in groups.values() for item in self._submit_calls(group, failures).items())

    def _create_submission_key(self) -> str:
        return os.urandom(16).hex()

    def _wait_for_batch(self) -> None:
        """Return once `_sent_calls` has the ids of every task that the queue has accepted until now."""
        with self._condition:
            batch = self._batch_in_flight
            self._condition.wait_for(lambda: batch is None or self._batch_in_flight is not batch)

    def _receive_results(self) -> None:
        next_read_s = 0.0
        while True:
            if len(self._sent_calls) > max(MAX_BATCH_CALLS, 2 * self._max_workers):
                time.sleep(max(0.0, next_read_s - time.monotonic()))
            next_read_s = time.monotonic() + BACKLOG_READ_INTERVAL_S
            with self._condition:
                self._condition.wait_for(lambda: self._sent_calls or self._is_sender_finished)
                if not self._sent_calls:
                    self._payload_files.delete_file(self._arguments_path)
                    self._payload_files.delete_file(self._initializer_path)
                    self._client.close()
                    return
            page = retry_while_unavailable(
                partial(self._client.read_task_results, self.pilot, self._cursor, wait_s=RESULT_WAIT_S)
            )
            self._cursor = page.next_cursor
            has_ranges = page.cancelled_id_ranges or page.purged_id_ranges
            if has_ranges or any(item.task.id not in self._sent_calls for item in page.results):
                self._wait_for_batch()
            file_results = []
            for result in page.results:
                if call := self._take_call(result.task.id):
                    if result.stdout is None:
                        file_results.append((call, result))
                    else:
                        self._finish_call(call, result)
            self._finish_calls_from_files(file_results)
            self._fail_ranges(page.cancelled_id_ranges, CancelledError, "was cancelled")
            self._fail_ranges(page.purged_id_ranges, NotFoundError, "was purged before its result was read")

    def _fail_ranges(self, id_ranges: list[tuple[int, int]], error_type: type[Exception], cause: str) -> None:
        for first, last in id_ranges:
            with self._condition:
                task_ids = range(first, last + 1)
                candidate_ids = task_ids if len(task_ids) < len(self._sent_calls) else list(self._sent_calls)
            for task_id in candidate_ids:
                if task_id in task_ids and (call := self._take_call(task_id)):
                    self._fail_call(call, error_type(f"task {task_id} of pilot {self.pilot} {cause}"))

    def _start_call(self, call: _Call) -> bool:
        """Return False if the call's future is cancelled. Otherwise it can no longer be."""
        if call.future.set_running_or_notify_cancel():
            return True
        self._payload_files.delete_file(call.payload_path)
        return False

    def _fail_call(self, call: _Call, error: BaseException) -> None:
        self._payload_files.delete_file(call.payload_path)
        _complete_future(call.future.set_exception, error)

    def _take_call(self, task_id: int) -> _Call | None:
        with self._condition:
            return self._sent_calls.pop(task_id, None)

    def _finish_calls_from_files(self, file_results: list[tuple[_Call, TaskResult]]) -> None:
        """Read in parallel, so that the reads share the pilot's commits. Then delete the files."""

        def finish_calls(start: int) -> None:
            for call, result in file_results[start::READER_THREAD_COUNT]:
                self._finish_call(call, result)

        thread_count = min(len(file_results), READER_THREAD_COUNT)
        threads = [threading.Thread(target=finish_calls, args=(i,), daemon=True) for i in range(thread_count)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        # A value that could not be read or unpickled stays available through `task logs`.
        if task_ids := [
            result.task.id
            for call, result in file_results
            if result.task.state != "succeeded" or call.future.exception() is None
        ]:
            with contextlib.suppress(NodeleaseError):  # `task purge` deletes what remains.
                self._client.delete_stdout_files(self.pilot, task_ids)

    def _finish_call(self, call: _Call, result: TaskResult) -> None:
        task = result.task
        try:
            output = self._read_output(task.id, "stdout") if result.stdout is None else result.stdout
            if task.state != "succeeded" and not (task.exit_code == 1 and payloads.has_value(output)):
                exception = payloads.decode_exception(output) if task.exit_code == 1 else None
                raise self._create_error(result) if exception is None else exception
            if not output:  # The function called os._exit(0).
                raise self._create_error(result)
            value = payloads.decode_value(output)
        except BaseException as error:
            if task.state == "succeeded" and task.reason:
                error.add_note(f"task {task.id} of pilot {self.pilot}: {task.reason}")
            self._fail_call(call, error)
        else:
            self._payload_files.delete_file(call.payload_path)
            _complete_future(call.future.set_result, value)

    def _create_error(self, result: TaskResult) -> TaskFailedError:
        task = result.task
        log = self._read_output(task.id, "stderr")[-MAX_LOG_EXCERPT_BYTES:].decode(errors="replace")
        reason = task.reason or f"its worker exited with exit code {task.exit_code}"
        if task.exit_code == -signal.SIGALRM:
            reason += "; a worker gets SIGALRM if its exit times out, as with buffered data for a full pipe"
        return TaskFailedError(
            f"task {task.id} of pilot {self.pilot} on {task.node}: {reason}\n{log}".strip()
        )

    def _read_output(self, task_id: int, stream: OutputStream) -> bytes:
        output = bytearray()
        while chunk := retry_while_unavailable(
            partial(self._client.read_task_logs, self.pilot, task_id, stream=stream, offset=len(output))
        ):
            output += chunk
        return bytes(output)


def _complete_future(set_outcome: Callable[[ValueT], None], outcome: ValueT) -> None:
    """A future catches only an `Exception` of its callbacks, but `result` can raise a call's `SystemExit`."""
    try:
        set_outcome(outcome)
    except BaseException:
        logging.getLogger(__name__).exception("a callback of a future has raised")


def get_function_name(function: Callable[..., Any]) -> str:
    while isinstance(function, partial) and not hasattr(function, "__name__"):
        function = function.func
    return str(getattr(function, "__name__", type(function).__name__))[:MAX_NAME_LENGTH]


def retry_while_unavailable(request: Callable[[], ValueT]) -> ValueT:
    while True:
        try:
            return request()
        except UnavailableError:
            time.sleep(RETRY_INTERVAL_S)
