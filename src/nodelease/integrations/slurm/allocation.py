"""What a cluster needs from the batch system that runs it, and Slurm's implementation."""

import math
import os
import re
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from typing import Literal, Protocol

from nodelease.integrations.slurm.command_line import run_command, show_records
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError, UnavailableError
from nodelease.protocol.host_lists import expand_host_list

JobPhase = Literal["active", "completing", "ended"]

JOB_STATE_COMMAND = (sys.executable, "-P", "-m", "nodelease.integrations.slurm.job_state")

# srun would apply the job's options to its step of one task for each node.
_GPU_OPTION_VARIABLES = (
    *("SLURM_GPUS", "SLURM_GPUS_PER_NODE", "SLURM_GPUS_PER_SOCKET", "SLURM_GPUS_PER_TASK", "SLURM_GPU_BIND"),
    *("SLURM_NTASKS_PER_GPU", "SLURM_NTASKS_PER_TRES", "SLURM_CPUS_PER_GPU", "SLURM_MEM_PER_GPU"),
    *("SLURM_TRES_PER_TASK", "SLURM_TRES_BIND"),
)


class BatchAllocation(Protocol):
    job_id: str
    node_count: int

    def read_remaining_time_s(self) -> float:
        """Return the time until the job's limit, which may be infinite."""

    def read_job_phase(self, job_id: str) -> JobPhase:
        """Return it for this user's job `job_id`, which may have processes until it has ended."""

    def create_launch_commands(self, argv: Sequence[str]) -> list[list[str]]:
        """Return commands that run `argv` once on each node, and forward the end of their standard input.

        Each appends three arguments: the node's index from 0, its name and its number of allocated CPUs.
        """


class SlurmAllocation:
    def __init__(self) -> None:
        try:
            self.job_id = os.environ["SLURM_JOB_ID"]
            self.node_count = int(os.environ["SLURM_JOB_NUM_NODES"])
        except KeyError as error:
            raise InvalidInputError(
                f"the variable {error} is not set; run this command in a script that `sbatch` starts"
            ) from None

    def read_remaining_time_s(self) -> float:
        for job_id, time_left, _ in _list_jobs(f"--jobs={self.job_id}"):
            if job_id == self.job_id:  # The id of a job array also selects its other elements.
                return parse_time_left(time_left)
        raise UnavailableError(f"squeue does not list SLURM_JOB_ID={self.job_id}")

    def read_initial_time_left_s(self) -> float:
        """Like `read_remaining_time_s`, without a call to slurmctld from Slurm 23.02 on."""
        end_time = os.environ.get("SLURM_JOB_END_TIME")
        return int(end_time) - time.time() if end_time else self.read_remaining_time_s()

    def is_ending(self) -> bool:
        output = run_command(["squeue", "--noheader", "--all", "--format=%A %T", f"--jobs={self.job_id}"])
        states = {state for job_id, state in map(str.split, output.splitlines()) if job_id == self.job_id}
        return states.isdisjoint(("RUNNING", "SUSPENDED", "CONFIGURING", "RESIZING", "SIGNALING", "STOPPED"))

    def read_job_phase(self, job_id: str) -> JobPhase:
        # With --jobs, a purged job would be an error like an unreachable controller.
        states = {state for id, _, state in _list_jobs(f"--user={os.getuid()}") if id == job_id}
        return "active" if states - {"COMPLETING"} else "completing" if states else "ended"

    def create_launch_commands(self, argv: Sequence[str]) -> list[list[str]]:
        """A step gets only a part of the GPUs of `--gpus` or `--gpus-per-task`, unless it asks by node."""
        commands, first_index = [], 0
        for gpu_count, node_lists in _group_nodes_by_gpus(self.job_id).items():
            node_count = len(expand_host_list("Nodes", node_list := ",".join(node_lists)))
            options = [f"--nodelist={node_list}", f"--gres=gpu:{gpu_count}" if gpu_count else "--gres=none"]
            commands.append(_create_step_command(first_index, node_count, options, argv))
            first_index += node_count
        return commands or [_create_step_command(0, self.node_count, [], argv)]


def _create_step_command(
    first_index: int, node_count: int, options: list[str], argv: Sequence[str]
) -> list[str]:
    script = f'exec "$@" $(({first_index} + SLURM_NODEID)) "$SLURMD_NODENAME" "$SLURM_CPUS_ON_NODE"'
    return [
        *("env", *(f"--unset={name}" for name in _GPU_OPTION_VARIABLES)),
        "SLURM_OOM_KILL_STEP=0",  # With OOMKillStep, one task's lack of memory would kill every agent.
        "srun",
        "--job-name=nodelease-agent",
        f"--nodes={node_count}",
        f"--ntasks={node_count}",
        "--ntasks-per-node=1",
        "--whole",
        "--overlap",
        "--cpu-bind=none",
        "--mpi=none",
        "--export=ALL",
        "--input=all",
        # The other agents continue when one exits or its node fails.
        "--no-kill",
        "--kill-on-bad-exit=0",
        "--wait=0",
        *options,
        *("/bin/sh", "-c", script, "sh"),
        *argv,
    ]


def _group_nodes_by_gpus(job_id: str) -> dict[int, list[str]]:
    """Return the job's node lists by their GPU count, or nothing if it has requested no GPUs but per node."""
    output = show_records(
        "--details", "job", job_id
    )  # The id of a job array also selects its other elements.
    line = next((line for line in output.splitlines() if line.startswith(f"JobId={job_id} ")), "")
    groups = defaultdict[int, list[str]](list)
    if re.search(r" TresPer(Job|Task|Socket)=\S*gpu", line):
        for node_list, gres in re.findall(r" Nodes=(\S+) CPU_IDs=\S* Mem=\S* GRES=(\S*)", line):
            counts = re.findall(r"(?:^|,)gpu:(?:[^,(]*:)?(\d+)\(", gres)
            groups[sum(map(int, counts))].append(node_list)
    return groups


def parse_time_left(text: str) -> float:
    """Convert squeue's `%L`, which is [[DAYS-]HOURS:]MINUTES:SECONDS, to seconds."""
    if text in ("UNLIMITED", "NOT_SET"):
        return math.inf
    if text == "INVALID":  # The limit has passed.
        return 0.0
    return parse_duration("time_left", f"00:{text:0>5}" if text.count(":") == 1 else text)


def _list_jobs(selection: str) -> list[list[str]]:
    """Return the id, remaining time and state of each selected job that has not finished completing."""
    output = run_command(["squeue", "--noheader", "--all", "--format=%A %L %T", selection])
    return [line.split() for line in output.splitlines()]
