"""The worker process of `NodeleaseCluster`. Its arguments are the scheduler's address and a signal number."""

import asyncio
import contextlib
import os
import signal
import sys
from typing import Any

import dask
import distributed
from distributed.worker_state_machine import ExecuteFailureEvent, RescheduleEvent

from nodelease.agent.site.sentinel import Sentinel, fork_sentinel
from nodelease.functions.dask_guards import create_append_error, find_write_mode
from nodelease.functions.module_path import restore_python_path

CERTIFICATE_VARIABLE = "NODELEASE_DASK_CERTIFICATE"
KEY_VARIABLE = "NODELEASE_DASK_KEY"
CONNECT_TIMEOUT_S = 60
SIGNAL_TIMEOUT_S = 5.0  # From the signal of the sentinel to that of the worker.


class ReclaimableWorker(distributed.Worker):
    def __init__(self, *arguments: Any, sentinel: Sentinel, **options: Any) -> None:
        self.sentinel: Sentinel | None = sentinel
        self.is_signalled = False
        self.must_retire = asyncio.Event()
        super().__init__(*arguments, **options)

    def handle_signal(self, *_: object) -> None:
        """For `signal.signal`. A handler of the event loop can run after `execute` has seen a task's end."""
        self.is_signalled = True
        self.loop.asyncio_loop.call_soon_threadsafe(self.must_retire.set)

    async def execute(self, key: Any, *, stimulus_id: str) -> Any:
        """Discard an outcome after the signal of a reclaim, which also reaches the task's subprocesses."""
        if mode := find_write_mode(self.state.tasks[key].run_spec):
            if self.is_signalled:  # Another worker can still run it for the first time.
                return RescheduleEvent(key=key, stimulus_id=stimulus_id)
            run_id = self.state.tasks[key].run_id
            try:
                if description := await self.scheduler.nodelease_start_write(key=key, mode=mode):
                    raise create_append_error(description)
            except Exception as error:  # An exception from `execute` would close the worker.
                return ExecuteFailureEvent.from_exception(
                    error, key=key, run_id=run_id, stimulus_id=stimulus_id
                )
        event = await super().execute(key, stimulus_id=stimulus_id)
        if mode and isinstance(event, ExecuteFailureEvent):
            with contextlib.suppress(OSError):  # The scheduler has closed.
                await self.scheduler.nodelease_record_write_error(key=key, error=event.exception_text)
        if self.sentinel is not None and self.sentinel.is_signalled():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.must_retire.wait(), SIGNAL_TIMEOUT_S)
            self.sentinel = None  # Without the worker's signal, a task has signalled the worker's children.
        if self.is_signalled:
            return RescheduleEvent(key=key, stimulus_id=event.stimulus_id)
        return event


def format_worker_name(node: str, worker_id: int) -> str:
    return f"{node}-{worker_id}"


def install_handler(signal_number: int, worker: ReclaimableWorker) -> None:
    """A forked child gets the default action, or it would ignore `Process.terminate`."""
    signal.signal(signal_number, worker.handle_signal)

    def unblock_signal() -> None:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal_number])

    def restore_handler() -> None:
        if signal.getsignal(signal_number) == worker.handle_signal:
            signal.signal(signal_number, signal.SIG_DFL)
        unblock_signal()

    os.register_at_fork(
        before=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, [signal_number]),
        after_in_parent=unblock_signal,
        after_in_child=restore_handler,
    )


async def serve_until_signal(address: str, signal_number: int, sentinel: Sentinel) -> None:
    certificate, key = os.environ.pop(CERTIFICATE_VARIABLE), os.environ.pop(KEY_VARIABLE)
    security = distributed.Security(
        require_encryption=True,
        tls_ca_file=certificate,
        tls_worker_cert=certificate,
        tls_worker_key=key,
        tls_client_cert=certificate,
        tls_client_key=key,
    )
    dask.config.set({"distributed.worker.http.routes": []})  # Dask's pages have no authentication.
    async with ReclaimableWorker(
        address,
        sentinel=sentinel,
        security=security,
        nthreads=int(os.environ["NODELEASE_SLOTS"]),
        memory_limit=int(os.environ.get("NODELEASE_MEMORY_MB", 0)) * 2**20 or "auto",
        name=format_worker_name(os.environ["NODELEASE_NODE"], int(os.environ["NODELEASE_TASK_ID"])),
        death_timeout=CONNECT_TIMEOUT_S,
    ) as worker:
        if signal_number not in (signal.SIGKILL, signal.SIGSTOP):
            install_handler(signal_number, worker)
        waits = [asyncio.create_task(worker.must_retire.wait()), asyncio.create_task(worker.finished())]
        await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        if worker.is_signalled:
            await worker.close_gracefully()  # Copies its results to the other workers.


if __name__ == "__main__":
    restore_python_path()
    asyncio.run(serve_until_signal(sys.argv[1], int(sys.argv[2]), fork_sentinel()[0]))
