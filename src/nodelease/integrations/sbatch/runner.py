"""The command of a batch script's run. It gets the interpreter, the script's name and its arguments."""

import contextlib
import os
import re
import shlex
import signal
import sys
import tempfile
from pathlib import Path

from nodelease.integrations.sbatch import step_table
from nodelease.integrations.sbatch.environment import (
    DIRECTORY_VARIABLE,
    PID_VARIABLE,
    expand_file_pattern,
    format_counts,
    open_output_file,
    read_memory_mb,
    read_node_names,
    restore_locale,
)
from nodelease.protocol.attempts import SCRIPT_VARIABLE, WARNED_STEPS_SIGNAL
from nodelease.protocol.batch_scripts import ScriptLaunch, unpack_launch
from nodelease.protocol.slurm_options import distribute_tasks

_PROGRAM_DIRECTORY = str(Path(__file__).with_name("bin"))
_PYTHON_IGNORED_SIGNALS = (signal.SIGPIPE, signal.SIGXFSZ)


def main() -> int:
    restore_locale()
    launch = unpack_launch(os.environ.pop(SCRIPT_VARIABLE))
    argv = sys.argv[1:]
    if launch.memory_mb > (memory_mb := read_memory_mb()):
        print(f"nodelease: --mem needs {launch.memory_mb} MB, and this node has {memory_mb}", file=sys.stderr)
        return 1
    try:
        directory = Path(tempfile.mkdtemp(prefix=".nodelease-script-"))  # `rm -r "$TMPDIR"/*` spares it.
        script_path = directory / "slurm_script"
        script_path.write_bytes(launch.content)
        script_path.chmod(0o700)
        argv[launch.interpreter_length] = str(script_path)
        os.environ.update(_create_variables(launch) | {DIRECTORY_VARIABLE: str(directory)})
        os.environ[PID_VARIABLE] = str(os.getpid())
        os.environ["PATH"] = f"{_PROGRAM_DIRECTORY}:{os.environ.get('PATH', os.defpath)}"
        if re.search(r" (-[a-z]*l|--login)", " ".join(argv[: launch.interpreter_length])):
            _restore_path_after_profile(directory)
        _redirect_streams(launch)
        if launch.step_signal_number is not None:
            return _supervise_script(argv, directory, launch.step_signal_number)
        for signal_number in _PYTHON_IGNORED_SIGNALS:
            signal.signal(signal_number, signal.SIG_DFL)
        os.execv(argv[0], argv)
    except OSError as error:
        print(f"nodelease: cannot start the script with {argv[0]}: {error}", file=sys.stderr)
        return 1


def _create_variables(launch: ScriptLaunch) -> dict[str, str]:
    """The scheduler has set the job's id and the variables of an array."""
    names, environment = read_node_names(), os.environ
    node_list = environment.get("NODELEASE_NODELIST")
    task_count = launch.task_count or len(names) * (launch.tasks_per_node or 1)
    task_counts = distribute_tasks(task_count, len(names), launch.tasks_per_node)
    has_task_count = bool(launch.task_count or launch.tasks_per_node)
    cpu_count = task_counts[0] * (launch.cpus_per_task or 1)
    if launch.is_exclusive or not (has_task_count or launch.cpus_per_task):
        cpu_count = max(cpu_count, len(os.sched_getaffinity(0)))
    variables = {
        **dict.fromkeys(("SLURM_JOB_NODELIST", "SLURM_NODELIST"), node_list),
        **dict.fromkeys(("SLURM_JOB_NUM_NODES", "SLURM_NNODES"), len(names)),
        **dict.fromkeys(("SLURM_NTASKS", "SLURM_NPROCS"), task_count if has_task_count else None),
        **dict.fromkeys(("SLURM_PROCID", "SLURM_LOCALID", "SLURM_NODEID", "SLURM_GTIDS"), 0),
        "SLURM_JOBID": environment["SLURM_JOB_ID"],
        "SLURM_JOB_NAME": launch.job_name,
        "SLURM_JOB_UID": os.getuid(),
        "SLURM_JOB_GID": os.getgid(),
        "SLURM_JOB_END_TIME": environment["NODELEASE_END_TIME"],
        "SLURM_CLUSTER_NAME": "nodelease",
        "SLURM_SUBMIT_DIR": launch.submit_directory,
        "SLURM_RESTART_COUNT": int(environment["NODELEASE_RESTART_COUNT"]) or None,
        "SLURMD_NODENAME": names[0],
        "SLURM_LAUNCH_NODE_IPADDR": environment.get("MASTER_ADDR"),
        "SLURM_NTASKS_PER_NODE": launch.tasks_per_node,
        "SLURM_TASKS_PER_NODE": format_counts(task_counts),
        "SLURM_CPUS_PER_TASK": launch.cpus_per_task,
        "SLURM_CPUS_ON_NODE": cpu_count,
        "SLURM_JOB_CPUS_PER_NODE": format_counts([cpu_count] * len(names)),
        "SLURM_GPUS_ON_NODE": launch.gpu_count or None,
        "SLURM_OPEN_MODE": "a" if launch.appends_output else None,
    }
    return {name: str(value) for name, value in variables.items() if value is not None} | launch.variables


def _restore_path_after_profile(directory: Path) -> None:
    """The /etc/profile of `bash -l` can replace PATH. Bash reads BASH_ENV afterwards."""
    text = f"PATH={shlex.quote(_PROGRAM_DIRECTORY)}:$PATH\nunset BASH_ENV\n"
    if former_path := os.environ.get("BASH_ENV"):
        text += f'export BASH_ENV={shlex.quote(former_path)}\n[ ! -r "$BASH_ENV" ] || . "$BASH_ENV"\n'
    (path := directory / "bash_env").write_text(text)
    os.environ["BASH_ENV"] = str(path)


def _redirect_streams(launch: ScriptLaunch) -> None:
    """Without --output, the streams stay those of the run's log. That also gets the errors of this step."""
    paths = {name: expand_file_pattern(text, os.environ) for name, text in launch.file_patterns.items()}
    descriptors = {0: os.open(paths["input"], os.O_RDONLY)} if "input" in paths else {}
    if "output" in paths:
        descriptors[1] = descriptors[2] = open_output_file(paths["output"], appends=launch.appends_output)
    if "error" in paths:
        descriptors[2] = open_output_file(paths["error"], appends=launch.appends_output)
    for stream, descriptor in descriptors.items():
        os.dup2(descriptor, stream)


def _supervise_script(argv: list[str], directory: Path, step_signal_number: int) -> int:
    """Pass `step_signal_number` on to each `srun`, and SIGTERM to the script as well."""
    signal_numbers = {step_signal_number, signal.SIGTERM, signal.SIGCHLD}
    signal.pthread_sigmask(signal.SIG_BLOCK, signal_numbers)
    script_pid = os.posix_spawn(argv[0], argv, os.environ, setsigmask=(), setsigdef=_PYTHON_IGNORED_SIGNALS)
    has_warned_steps = False
    while not (status := os.waitpid(script_pid, os.WNOHANG))[0]:
        if (signal_number := signal.sigwait(signal_numbers)) != signal.SIGCHLD:
            pids = [entry.pid for entry in step_table.read_entries(directory)]
            has_warned_steps |= bool(pids) and signal_number == step_signal_number
            for pid in pids if signal_number == step_signal_number else [script_pid, *pids]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_number)
    exit_code = os.waitstatus_to_exitcode(status[1])
    if has_warned_steps and exit_code == 0:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {WARNED_STEPS_SIGNAL})  # It may be `step_signal_number`.
        signal.raise_signal(WARNED_STEPS_SIGNAL)
    return 128 - exit_code if exit_code < 0 else exit_code
