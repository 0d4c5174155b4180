"""The life of a cluster inside an allocation: start, the user's command, and shutdown."""

import contextlib
import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from nodelease import Client
from nodelease.client.config import CONFIG_VARIABLE
from nodelease.integrations.slurm.allocation import BatchAllocation
from nodelease.integrations.slurm.lease import renew_lease, start_process
from nodelease.integrations.slurm.state import JobStateDirectory, get_node_name
from nodelease.local.cluster import STARTUP_TIMEOUT_S
from nodelease.local.leaders import QUERY_TIMEOUT_S, read_scheduler_status
from nodelease.protocol.errors import ConflictError, InvalidInputError, NodeleaseError, UnavailableError
from nodelease.protocol.resources import Node
from nodelease.store.binary import find_etcd

MIN_MARGIN_S = 20.0
TIME_LIMIT_EXIT_CODE = 124  # As timeout(1).

_POLL_INTERVAL_S = 0.2
_TIME_LIMIT_INTERVAL_S = 60.0
_REQUEUE_DURATION_S = 2.0  # From the end of a notice until the pilot has released its nodes.
_LAUNCHER_PREFIX = "agents"
_PREDECESSOR_POLL_INTERVAL_S = 2.0
# Kills its process group at the end of its standard input, so also after SIGKILL of this process.
_WATCHDOG_COMMAND = ("/bin/sh", "-c", "trap '' TERM INT; read line; kill -KILL 0")


class _ShutdownRequest(Exception):
    def __init__(self, reason: str, exit_code: int) -> None:
        super().__init__(reason)
        self.exit_code = exit_code


class JobCluster:
    def __init__(
        self,
        allocation: BatchAllocation,
        state_directory: Path,
        margin_s: float,
        report: Callable[[str], object],
    ) -> None:
        self._allocation = allocation
        self._state = JobStateDirectory(state_directory)
        self._margin_s = margin_s
        self._max_notice_s = margin_s / 2 - _REQUEUE_DURATION_S
        self._report = report
        self._daemons: dict[str, subprocess.Popen[bytes]] = {}  # In the order of their start.
        self._commands: dict[str, Sequence[str]] = {}  # Of the daemons.
        self._signal_number: int | None = None
        self._was_suspended = False
        self._shutdown_time_s = math.inf
        self._next_query_time_s = 0.0
        self._work_deadline_s = math.inf  # Of the part of the shutdown that ends all ownership.

    def run_command(self, argv: Sequence[str]) -> int:
        """Run `argv` with a ready cluster, stop the cluster, and return the exit code."""
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, self._record_signal)
        signal.signal(signal.SIGCONT, self._record_resumption)
        remaining_s = self._read_time_limit()
        if not MIN_MARGIN_S <= self._margin_s < remaining_s:
            raise InvalidInputError(
                f"$margin_s is not between {MIN_MARGIN_S:g} and the job's {remaining_s=:g}",
                margin_s=self._margin_s,
            )
        try:
            while self._state.is_predecessor_stopping(self._allocation):
                self._wait_for_duration(_PREDECESSOR_POLL_INTERVAL_S)
            with (
                self._state.claim(self._allocation, self._wait_for_predecessor),
                contextlib.ExitStack() as cleanup,
            ):
                cleanup.callback(self._stop_daemons)
                self._start_daemons()
                cleanup.callback(self._stop_work)
                self._resume_nodes()
                environment = {**os.environ, CONFIG_VARIABLE: str(self._state.client_config_path)}
                watchdog = subprocess.Popen(_WATCHDOG_COMMAND, stdin=subprocess.PIPE, process_group=0)
                cleanup.callback(watchdog.communicate)
                process = start_process(argv, env=environment, process_group=watchdog.pid)
                cleanup.callback(self._terminate_command, process, watchdog.pid)
                cleanup.callback(self._repeat_shutdown_step, _reclaim_tasks)
                self._wait_until(lambda: process.poll() is not None, "the command", math.inf)
                self._check_shutdown()
                return process.returncode if process.returncode >= 0 else 128 - process.returncode
        except _ShutdownRequest as request:
            self._report(f"stopped because {request}")
            return request.exit_code
        except OSError as error:
            raise InvalidInputError(f"cannot run {argv[0]!r} with {self._state.path}: {error}") from None

    def _record_signal(self, signal_number: int, _: object) -> None:
        self._signal_number = signal_number

    def _record_resumption(self, *_: object) -> None:
        self._was_suspended = True

    def _wait_for_predecessor(self, duration_s: float) -> None:
        self._report(
            f"the former job may have processes left; waiting {duration_s:g} s for its leases to expire"
        )
        self._wait_for_duration(duration_s)

    def _wait_for_duration(self, duration_s: float) -> None:
        end_time_s = time.monotonic() + duration_s
        self._wait_until(lambda: time.monotonic() >= end_time_s, "the former job", math.inf)

    def _read_time_limit(self) -> float:
        now_s = time.monotonic()
        self._next_query_time_s = now_s + _TIME_LIMIT_INTERVAL_S
        remaining_s = self._allocation.read_remaining_time_s()
        self._shutdown_time_s = now_s + remaining_s - self._margin_s
        return remaining_s

    def _check_shutdown(self) -> None:
        if self._signal_number is not None:
            name = signal.Signals(self._signal_number).name
            raise _ShutdownRequest(f"{name} was received", 128 + self._signal_number)
        now_s = time.monotonic()
        # A suspension moves the limit. Otherwise no query, which may be slow, directly precedes the shutdown.
        if self._was_suspended or self._next_query_time_s <= now_s < self._shutdown_time_s - self._margin_s:
            self._was_suspended = False
            with contextlib.suppress(UnavailableError):  # The last known limit remains in effect.
                self._read_time_limit()
        if now_s >= self._shutdown_time_s:
            reason = f"the job's time limit is within margin_s={self._margin_s:g}"
            raise _ShutdownRequest(reason, TIME_LIMIT_EXIT_CODE)

    def _wait_until(self, condition: Callable[[], object], subject: str, timeout_s: float) -> None:
        deadline_s = time.monotonic() + timeout_s
        while not condition():
            exited_name = self._find_exited_daemon()
            time.sleep(_POLL_INTERVAL_S)  # A signal to the whole job may reach a daemon first.
            self._check_shutdown()
            if exited_name is not None and not renew_lease(self._state.lease_path):
                raise ConflictError(f"another job has claimed the state directory {self._state.path}")
            if exited_name is not None and not self._restart_expired_daemon(exited_name):
                raise NodeleaseError(f"{exited_name} exited; see {self._state.get_log_path(exited_name)}")
            if time.monotonic() > deadline_s:
                raise UnavailableError(
                    f"waited {timeout_s:g} s for {subject}; see the logs in {self._state.log_directory}"
                )

    def _find_exited_daemon(self) -> str | None:
        return next((name for name, process in self._daemons.items() if process.poll() is not None), None)

    def _restart_expired_daemon(self, name: str) -> bool:
        """A suspension or a stalled file system lets a daemon's lease expire without a revocation."""
        is_expired = (
            not name.startswith(_LAUNCHER_PREFIX) and self._daemons[name].returncode == -signal.SIGKILL
        )
        if not is_expired or not renew_lease(self._state.lease_path):
            return False
        self._daemons[name].communicate()
        self._start_daemon(name, self._commands[name])
        return True

    def _start_daemons(self) -> None:
        state = self._state
        find_etcd()
        store, scheduler, service = state.write_configuration(self._allocation.node_count)
        python = [sys.executable, "-P", "-m"]
        store_arguments = ["store", "run", f"--data-dir={state.data_directory / store.name}"]
        if not state.initialized_path.exists():
            store_arguments.append("--new-cluster")
        service_arguments = ["agent", "run", "--service", f"--host={service.host}"]
        service_arguments.append(f"--run-directory={state.data_directory / service.name}")
        lease_command = [*python, "nodelease.integrations.slurm.lease", str(state.lease_path)]
        for name, arguments in (
            (store.name, store_arguments),
            (scheduler.name, ["scheduler", "run"]),
            (service.name, service_arguments),
        ):
            options = [f"--config={state.site_config_path}", f"--name={name}"]
            self._start_daemon(name, [*lease_command, *python, "nodelease", *arguments, *options])
        node_command = [*python, "nodelease.integrations.slurm.node", str(state.path), str(state.lease_path)]
        for index, command in enumerate(self._allocation.create_launch_commands(node_command)):
            self._start_daemon(f"{_LAUNCHER_PREFIX}{index or ''}", command)

        def has_service_host() -> bool:
            status = read_scheduler_status(state.client_config_path)
            return status is not None and status.service_host_count > 0

        self._wait_until(has_service_host, "the scheduler and the service host", STARTUP_TIMEOUT_S)
        state.initialized_path.touch()

    def _start_daemon(self, name: str, argv: Sequence[str]) -> None:
        self._commands[name] = argv
        with self._state.get_log_path(name).open("ab") as log_file:
            self._daemons[name] = start_process(argv, stdin=subprocess.PIPE, stdout=log_file, stderr=log_file)

    def _resume_nodes(self) -> None:
        names = {get_node_name(index) for index in range(self._allocation.node_count)}
        with Client(self._state.client_config_path) as client:

            def list_names(*excluded_states: str) -> set[str]:
                return {node.name for node in client.list_nodes() if node.state not in excluded_states}

            _stop_pilots(client)  # Those of a job that was killed.
            self._wait_until(lambda: names <= list_names(), "the agents", STARTUP_TIMEOUT_S)
            # Those of a larger job would count for the headroom and for the size of a request.
            if absent_names := [
                n.name for n in client.list_nodes() if n.name not in names and n.owner is None
            ]:
                client.remove_nodes(absent_names)
            client.resume_nodes(names)
            self._wait_until(
                lambda: names <= list_names("quarantined", "draining"), "the agents", STARTUP_TIMEOUT_S
            )
        self._report(f"{len(names)} nodes are ready; {CONFIG_VARIABLE}={self._state.client_config_path}")

    def _terminate_command(self, process: subprocess.Popen[bytes], process_group: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process_group, signal.SIGTERM)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(self._margin_s / 8)

    def _stop_work(self) -> None:
        if not self._repeat_shutdown_step(_end_ownerships):
            self._report("the pilots have not ended; the next job requeues their running tasks")

    def _repeat_shutdown_step(self, step: Callable[[Client, float], bool]) -> bool:
        """Call `step` until it returns True, and return whether it did.

        All steps share half the margin, but each gets at least an eighth of it.
        """
        self._work_deadline_s = min(self._work_deadline_s, time.monotonic() + self._margin_s / 2)
        deadline_s = max(self._work_deadline_s, time.monotonic() + self._margin_s / 8)
        while time.monotonic() < deadline_s:
            if (name := self._find_exited_daemon()) is None or name.startswith(_LAUNCHER_PREFIX):
                with (
                    contextlib.suppress(UnavailableError),
                    Client(self._state.client_config_path, timeout_s=QUERY_TIMEOUT_S) as client,
                ):
                    if step(client, self._max_notice_s):
                        return True
            elif not self._restart_expired_daemon(name):
                break
            time.sleep(_POLL_INTERVAL_S)
        return False

    def _stop_daemons(self) -> None:
        deadline_s = time.monotonic() + self._margin_s / 4
        for name, process in reversed(self._daemons.items()):
            if not name.startswith(_LAUNCHER_PREFIX):  # The agents exit at the end of their standard input.
                process.terminate()
            try:
                process.communicate(timeout=max(0.0, deadline_s - time.monotonic()))
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()


def _drain_nodes(client: Client, max_notice_s: float) -> list[Node]:
    """Return all nodes, as they were before. Without the drain, queued jobs would start on released nodes."""
    nodes = client.list_nodes()
    if names := [node.name for node in nodes if node.state != "drained"]:
        notices_s = [pilot.spec.notice_s for pilot in client.list_pilots() if pilot.state == "running"]
        grace_s = min(max(notices_s, default=0), max_notice_s)
        client.drain_nodes(names, grace_s=grace_s, reason="the allocation has ended")
    return nodes


def _reclaim_tasks(client: Client, max_notice_s: float) -> bool:
    """Requeue the running tasks, which may need the command's processes, before those are signalled.

    The pilots keep running, so that the command's `task wait` does not return.
    """
    nodes = _drain_nodes(client, max_notice_s)
    for loan in client.list_loans():  # A drain ends no loan.
        client.stop_pilot(loan.pilot)
    return all(
        node.state in ("drained", "quarantined") or (node.owner and not node.owner.startswith("pilot:"))
        for node in nodes
    )


def _end_ownerships(client: Client, max_notice_s: float) -> bool:
    """End runs and pilots, so that their outcomes are recorded. Return whether none was left."""
    owners = {node.owner for node in _drain_nodes(client, max_notice_s) if node.owner}
    for kind, _, run_id in (owner.partition(":") for owner in owners):
        if kind != "pilot":
            (client.cancel_job if kind == "job" else client.release_urgent)(run_id)
    return not _stop_pilots(client) and not owners


def _stop_pilots(client: Client) -> int:
    """Stop every pilot, and return the number of those that had not ended."""
    pilots = [pilot for pilot in client.list_pilots() if pilot.state != "ended"]
    for pilot in pilots:
        client.stop_pilot(pilot.name)
    return len(pilots)
