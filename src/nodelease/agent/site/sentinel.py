"""Tells whether a batch system may have signalled a task, at the moment at which that task has ended.

A batch system that ends a job signals the job's processes one by one, so a task can exit before its agent
has a signal. The sentinel is a process that comes before every task in that order and blocks all signals.
kill() marks a signal as pending before it returns, so no scheduling delay can hide it.

    supervisor -+- parent of the sentinel --- sentinel
                +- agent --- keeper --- supervisor --- task

Slurm's proctrack/linuxproc signals the descendants of a process's children before the children, and among
the children's subtrees that with the lowest pid first. With cgroup v2, a step's processes are listed by age.
See journal/slurm-allocation.md.
"""

import asyncio
import contextlib
import logging
import os
import re
import signal
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn

from nodelease import linux
from nodelease.agent.effects import RANK_ATTEMPT_ID
from nodelease.protocol.attempts import Outcome, OutcomeKind
from nodelease.protocol.errors import NodeleaseError

FORWARDED_SIGNALS = {signal.SIGTERM, signal.SIGINT, signal.SIGUSR1, signal.SIGTSTP, signal.SIGCONT}
# So that the end of a job, which kills the agent too, causes no query to the batch system.
KILLED_OUTCOME_DELAY_S = 1.0

# These end no process by default, and a batch system also sends them to a job that continues.
_HARMLESS_SIGNALS = (signal.SIGCONT, signal.SIGTSTP, signal.SIGSTOP, signal.SIGURG, signal.SIGWINCH)
_HARMLESS_MASK = sum(1 << (signal_number - 1) for signal_number in _HARMLESS_SIGNALS)
_PENDING_PATTERN = re.compile(rb"^ShdPnd:\s*(\w+)", re.MULTILINE)
_RETRY_EXIT_CODE = 75
_KINDS_BY_JOB_STATE: dict[bytes, OutcomeKind] = {b"running": "exited", b"ending": "reclaimed"}

_logger = logging.getLogger(__name__)


class Sentinel:
    def __init__(self, pid: int, job_state_command: Sequence[str] = ()) -> None:
        self._job_state_command, self._query_lock = job_state_command, asyncio.Lock()
        self.pid = pid
        self._status_path = Path(f"/proc/{pid}/status")

    def is_signalled(self) -> bool:
        """SIGKILL also stays pending, because the sentinel's parent never reaps it."""
        try:
            match = _PENDING_PATTERN.search(self._status_path.read_bytes())
        except (FileNotFoundError, ProcessLookupError):
            return True
        return match is None or bool(int(match[1], 16) & ~_HARMLESS_MASK)

    async def classify_kill(self) -> OutcomeKind:
        """Return the kind of an outcome for which `is_killed_by_others` is true.

        cgroup v1 lists by pid, so once the pids have wrapped around, SIGKILL can reach a task before the
        sentinel. The batch system changes a job's state before it sends any signal, so that decides.
        """
        await asyncio.sleep(KILLED_OUTCOME_DELAY_S)
        async with self._query_lock:
            if not self._job_state_command or self.is_signalled():  # The caller checks the latter too.
                return "exited"
            process = await asyncio.to_thread(
                subprocess.run, self._job_state_command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE
            )
        return _KINDS_BY_JOB_STATE.get(process.stdout.strip(), "lost")


def is_killed_by_others(outcome: Outcome) -> bool:
    """A shell reports the SIGKILL of its child as 128 plus the signal's number."""
    is_killed = outcome.kind == "exited" and outcome.exit_code in (-signal.SIGKILL, 128 + signal.SIGKILL)
    return is_killed and outcome.attempt_id != RANK_ATTEMPT_ID  # Only a task is requeued.


def run_with_sentinel(run_agent: Callable[[Sentinel], None], job_state_command: Sequence[str] = ()) -> int:
    """Run `run_agent` in a child, and return its exit code once all of its descendants are dead."""
    linux.set_process_option(linux.PR_SET_CHILD_SUBREAPER, 1)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_BLOCK, {*FORWARDED_SIGNALS, signal.SIGCHLD})
    while (exit_code := _supervise_agent(run_agent, job_state_command)) == _RETRY_EXIT_CODE:
        pass
    return exit_code


def fork_sentinel(job_state_command: Sequence[str] = ()) -> tuple[Sentinel, int]:
    """Return a sentinel and the pid of its parent. Both processes die with the calling thread."""
    reader, writer = os.pipe()
    parent_pid = _fork_child(lambda: _run_sentinel_parent(writer))
    os.close(writer)
    with open(reader, "rb") as pipe:
        return Sentinel(int(pipe.readline()), job_state_command), parent_pid


def _supervise_agent(run_agent: Callable[[Sentinel], None], job_state_command: Sequence[str]) -> int:
    sentinel, parent_pid = fork_sentinel(job_state_command)

    def run_child() -> None:
        if os.getpid() < parent_pid:  # The pids have wrapped around.
            os._exit(_RETRY_EXIT_CODE)
        signal.pthread_sigmask(signal.SIG_SETMASK, ())
        run_agent(sentinel)

    agent_pid = _fork_child(run_child)
    while (child := os.waitpid(agent_pid, os.WNOHANG))[0] == 0:
        if (signal_number := signal.sigwait({*FORWARDED_SIGNALS, signal.SIGCHLD})) != signal.SIGCHLD:
            os.kill(agent_pid, signal_number)
    os.kill(parent_pid, signal.SIGKILL)
    with contextlib.suppress(ChildProcessError):
        while True:  # An init exits last in its namespace.
            os.wait()
    exit_code = os.waitstatus_to_exitcode(child[1])
    return exit_code if exit_code >= 0 else 128 - exit_code


def _run_sentinel_parent(writer: int) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    linux.set_process_option(linux.PR_SET_NAME, b"nodelease-wit")
    os.write(writer, b"%d\n" % _fork_child(_sleep_forever))
    _sleep_forever()


def _sleep_forever() -> NoReturn:
    while True:
        signal.pause()


def _fork_child(function: Callable[[], None]) -> int:
    parent_pid = os.getpid()
    if pid := os.fork():
        return pid
    exit_code = 1
    try:
        linux.bind_to_parent(parent_pid)
        function()
        exit_code = 0
    except NodeleaseError as error:
        _logger.error("%s", error)
        exit_code = error.exit_code
    except BaseException:
        _logger.exception("the process failed")
    finally:
        os._exit(exit_code)
