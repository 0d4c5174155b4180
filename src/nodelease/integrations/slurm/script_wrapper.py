"""The program of an urgent request's Slurm job, which starts the user's script at most once and never late.

`scripts.create_wrapper` submits this text with a call of `run_script`, so it uses only the standard library.
The script's state is the name of a file in its directory. A rename succeeds once, so it decides each race:

    pending -+-> started --> succeeded, failed
             +-> refused (by the bridge)

The bridge adds the file `permitted` just before it releases the job.
"""

import contextlib
import ctypes
import mmap
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

_PR_SET_PDEATHSIG = 1
_NOT_EXECUTABLE_EXIT_CODE = 127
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
) -> int:
    """Return the job's exit code. `latest_start_time` is Unix time."""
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
    exit_code, is_terminated = _supervise_script([*interpreter, script_path, *arguments], environment)
    if exit_code or not is_terminated:  # Only Slurm knows whether its SIGTERM has ended the job.
        with contextlib.suppress(OSError):
            (directory / "started").rename(directory / ("failed" if exit_code else "succeeded"))
    return exit_code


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
    if time.time() > latest_start_time:
        sys.exit(message)
    if "permitted" not in os.listdir(directory):
        sys.exit("nodelease: the script is not started, because somebody else has released its job")
    try:
        (directory / "pending").rename(directory / "started")
    except FileNotFoundError:
        sys.exit("nodelease: the script is not started, because it has run before or its request has ended")
    if time.time() > latest_start_time:  # The file system was slow.
        (directory / "started").rename(directory / "refused")
        sys.exit(message)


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


def _supervise_script(argv: list[str], environment: dict[str, str]) -> tuple[int, bool]:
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
        if (signal_number := signal.sigwait({*_FORWARDED_SIGNALS, signal.SIGCHLD})) != signal.SIGCHLD:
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
