"""The program of an urgent request's Slurm job, which starts the user's script at most once and never late.

`scripts.create_wrapper` submits this text with a call of `run_script`, so it uses only the standard library.
The script's state is the name of a file in its directory. A rename succeeds once, so it decides each race:

    pending -+-> started --> succeeded, failed, timed_out
             +-> refused (by the bridge)

The bridge adds the file `permitted` just before it releases the job. It has the `start_limits` as JSON.
"""

import contextlib
import ctypes
import json
import math
import mmap
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

_PR_SET_PDEATHSIG = 1
_NOT_EXECUTABLE_EXIT_CODE = 127
_COMMAND_TIMEOUT_S = 20.0
_QUERY_RETRY_INTERVAL_S = 5.0
_MAX_WAIT_S = 86_400.0
_SIGNAL_DELAY_S = 0.2  # Slurm signals the processes of a job one after another.
# `--signal=B:...` and `scancel --batch` signal only this process.
_FORWARDED_SIGNALS = signal.valid_signals() - {
    *(signal.SIGCHLD, signal.SIGKILL, signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU)
}


def run_script(
    directory_path: str,
    latest_start_time: float,
    script: bytes,
    arguments: list[str],
    variables: dict[str, str],
    walltime_s: float,
    slurm_search_path: str,
) -> int:
    """Return the job's exit code. `latest_start_time` is Unix time, for a permit without `start_limits`."""
    directory = Path(directory_path)
    descriptor, script_path = tempfile.mkstemp(prefix="script-", dir=directory)
    with open(descriptor, "wb") as script_file:
        script_file.write(script)
        os.fchmod(descriptor, 0o700)
    # As the kernel would run it, but also on a file system that is mounted with noexec.
    interpreter = map(os.fsdecode, script.partition(b"\n")[0][2:].strip().split(None, 1))
    environment = _read_initial_environment() | variables
    _limit_task_count(environment)
    signal.pthread_sigmask(signal.SIG_BLOCK, {*_FORWARDED_SIGNALS, signal.SIGCHLD})
    _claim_start(directory, latest_start_time)
    walltime = _Walltime(walltime_s, slurm_search_path)
    exit_code, is_terminated = _supervise_script(
        [*interpreter, script_path, *arguments], environment, walltime
    )
    if exit_code or not is_terminated:  # Only Slurm knows whether its SIGTERM has ended the job.
        state = "succeeded" if not exit_code else "timed_out" if walltime.has_ended else "failed"
        with contextlib.suppress(OSError):
            (directory / "started").rename(directory / state)
    return exit_code


class _Walltime:
    """Slurm's time limit is in minutes and is checked every 30 s. Only Slurm knows of an extension."""

    def __init__(self, walltime_s: float, slurm_search_path: str) -> None:
        self._walltime_s, self._search_path = walltime_s, slurm_search_path
        self._started_at_s = _read_clock_s()
        self.check_at_s = self._started_at_s + walltime_s
        self.has_ended = False

    def kill_script_if_due(self, process: subprocess.Popen[bytes]) -> None:
        if _read_clock_s() < self.check_at_s:
            return
        job_id = os.environ["SLURM_JOB_ID"]
        output = self._run_command("scontrol", "show", "job", job_id)
        if (match := re.search(r"^ +RunTime=(\S+) TimeLimit=(\S+)", output, re.MULTILINE)) is None:
            self.check_at_s = _read_clock_s() + _QUERY_RETRY_INTERVAL_S
            return
        extension_s = _parse_duration_s(match[2]) - 60 * math.ceil(self._walltime_s / 60)
        # Slurm's count is in whole seconds. It includes a Prolog, and leaves out a suspension.
        elapsed_s = min(_read_clock_s() - self._started_at_s, _parse_duration_s(match[1]) + 1)
        if (remaining_s := self._walltime_s + max(0.0, extension_s) - elapsed_s) > 0:
            self.check_at_s = _read_clock_s() + remaining_s
        elif process.poll() is None:
            self.has_ended, self.check_at_s = True, math.inf
            process.kill()
            # At the end of the job, its steps would get SIGTERM and `KillWait`.
            output = self._run_command("squeue", "--steps", "--noheader", f"--jobs={job_id}", "--format=%i")
            if step_ids := re.findall(r"^\d+\.\d+$", output, re.MULTILINE):
                self._run_command("scancel", "--signal=KILL", *step_ids)

    def _run_command(self, *argv: str) -> str:
        """Return the output, which is empty after a failure."""
        environment = {name: value for name, value in os.environ.items() if name.startswith("SLURM_CONF")}
        environment["PATH"] = os.pathsep.join([self._search_path, *os.get_exec_path()])
        try:
            process = subprocess.run(argv, env=environment, capture_output=True, timeout=_COMMAND_TIMEOUT_S)
        except (OSError, subprocess.TimeoutExpired):
            return ""
        return process.stdout.decode(errors="replace")


def _parse_duration_s(text: str) -> float:
    """`text` is [DAYS-]HOURS:MINUTES:SECONDS, or a word such as UNLIMITED."""
    if (match := re.fullmatch(r"(?:(\d+)-)?(\d+):(\d+):(\d+)", text)) is None:
        return math.inf
    return sum(
        int(value) * unit_s for value, unit_s in zip(match.groups("0"), (86_400, 3600, 60, 1), strict=True)
    )


def _read_clock_s() -> float:
    """Return the clock that the node's agent has used."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _read_initial_environment() -> dict[str, str]:
    """Python may have changed LC_CTYPE since."""
    entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    return dict(entry.split("=", 1) for entry in entries if "=" in entry[1:] and entry[0] != "=")


def _limit_task_count(environment: dict[str, str]) -> None:
    """sbatch has derived these variables from the requested node count, of which the job may have a part."""
    names = ("SLURM_NTASKS", "SLURM_NTASKS_PER_NODE", "SLURM_JOB_NUM_NODES")
    task_count, tasks_per_node, node_count = (int(environment.get(name, 0)) for name in names)
    if 0 < tasks_per_node * node_count < task_count:
        environment["SLURM_NTASKS"] = environment["SLURM_NPROCS"] = str(tasks_per_node * node_count)
        environment["SLURM_TASKS_PER_NODE"] = f"{tasks_per_node}(x{node_count})"


def _claim_start(directory: Path, latest_start_time: float) -> None:
    message = "nodelease: the script is not started, because the request's deadline has passed"
    if "permitted" not in os.listdir(directory):
        sys.exit("nodelease: the script is not started, because somebody else has released its job")
    is_late = _create_deadline_check((directory / "permitted").read_text(), latest_start_time)
    if is_late():
        sys.exit(message)
    try:
        (directory / "pending").rename(directory / "started")
    except FileNotFoundError:
        sys.exit("nodelease: the script is not started, because it has run before or its request has ended")
    if is_late():  # The file system was slow.
        (directory / "started").rename(directory / "refused")
        sys.exit(message)


def _create_deadline_check(permit: str, latest_start_time: float) -> Callable[[], bool]:
    if not permit:
        return lambda: time.time() > latest_start_time
    boot_id, limit_s = json.loads(permit).get(os.environ["SLURMD_NODENAME"], ("", -math.inf))
    if boot_id not in ("", Path("/proc/sys/kernel/random/boot_id").read_text().strip()):
        sys.exit("nodelease: the script is not started, because its node has rebooted since the handoff")
    return lambda: _read_clock_s() > limit_s


def _bind_to_parent() -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))


def _start_signal_recorder(group_id: int) -> mmap.mmap:
    """Return flags by signal number, which a child process sets when it gets that signal.

    Only a signal to the process group `group_id` or to the whole job reaches that child. 0 is a new group.
    """
    flags, parent_pid = mmap.mmap(-1, signal.NSIG), os.getpid()
    if (pid := os.fork()) == 0:
        try:
            _bind_to_parent()
            while os.getppid() == parent_pid:
                flags[signal.sigwait(_FORWARDED_SIGNALS)] = 1
        finally:
            os._exit(0)
    os.setpgid(pid, group_id)
    return flags


def _supervise_script(argv: list[str], environment: dict[str, str], walltime: _Walltime) -> tuple[int, bool]:
    """Return the exit code, and whether the script got SIGTERM."""

    def prepare_child() -> None:
        _bind_to_parent()
        signal.pthread_sigmask(signal.SIG_SETMASK, ())

    try:
        process = subprocess.Popen(argv, env=environment, close_fds=False, preexec_fn=prepare_child)
    except OSError as error:
        print(f"nodelease: cannot run the script's interpreter: {error}", file=sys.stderr)
        return _NOT_EXECUTABLE_EXIT_CODE, False
    group_flags, job_flags = _start_signal_recorder(os.getpgrp()), _start_signal_recorder(0)
    is_terminated = False
    while (exit_code := process.poll()) is None:
        timeout_s = min(max(0.0, walltime.check_at_s - _read_clock_s()), _MAX_WAIT_S)
        if (received := signal.sigtimedwait({*_FORWARDED_SIGNALS, signal.SIGCHLD}, timeout_s)) is None:
            walltime.kill_script_if_due(process)
        elif (signal_number := received.si_signo) != signal.SIGCHLD:
            is_terminated |= signal_number == signal.SIGTERM
            time.sleep(_SIGNAL_DELAY_S)
            signal.sigtimedwait({signal_number}, 0)  # One flag stands for all copies so far.
            flags = group_flags if os.getpgid(process.pid) == os.getpgrp() else job_flags
            is_delivered = flags[signal_number]
            group_flags[signal_number] = job_flags[signal_number] = 0
            if not is_delivered:
                process.send_signal(signal_number)
    is_terminated |= signal.SIGTERM in signal.sigpending()
    return exit_code if exit_code >= 0 else 128 - exit_code, is_terminated
