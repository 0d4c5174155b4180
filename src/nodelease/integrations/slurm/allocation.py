"""What a cluster needs from the batch system that runs it, and Slurm's implementation."""

import math
import os
import time
from collections.abc import Sequence
from typing import Protocol

from nodelease.integrations.slurm.command_line import run_command
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import InvalidInputError, UnavailableError


class BatchAllocation(Protocol):
    job_id: str
    node_count: int

    def read_remaining_time_s(self) -> float:
        """Return the time until the job's limit, which may be infinite."""

    def is_job_active(self, job_id: str) -> bool:
        """Return whether this user's job `job_id` may still have processes."""

    def create_launch_command(self, argv: Sequence[str]) -> list[str]:
        """Return a command that runs `argv` once on each node, and forwards the end of its standard input.

        It appends three arguments: the node's index from 0, its name and its number of allocated CPUs.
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
        for job_id, time_left in _list_jobs(f"--jobs={self.job_id}"):
            if job_id == self.job_id:  # The id of a job array also selects its other elements.
                return parse_time_left(time_left)
        raise UnavailableError(f"squeue does not list SLURM_JOB_ID={self.job_id}")

    def read_initial_time_left_s(self) -> float:
        """Like `read_remaining_time_s`, without a call to slurmctld from Slurm 23.02 on."""
        end_time = os.environ.get("SLURM_JOB_END_TIME")
        return int(end_time) - time.time() if end_time else self.read_remaining_time_s()

    def is_job_active(self, job_id: str) -> bool:
        # With --jobs, a purged job would be an error like an unreachable controller.
        return any(row[0] == job_id for row in _list_jobs(f"--user={os.getuid()}"))

    def create_launch_command(self, argv: Sequence[str]) -> list[str]:
        return [
            "srun",
            "--job-name=nodelease-agent",
            f"--nodes={self.node_count}",
            f"--ntasks={self.node_count}",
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
            *("/bin/sh", "-c", 'exec "$@" "$SLURM_NODEID" "$SLURMD_NODENAME" "$SLURM_CPUS_ON_NODE"', "sh"),
            *argv,
        ]


def parse_time_left(text: str) -> float:
    """Convert squeue's `%L`, which is [[DAYS-]HOURS:]MINUTES:SECONDS, to seconds."""
    if text in ("UNLIMITED", "NOT_SET"):
        return math.inf
    if text == "INVALID":  # The limit has passed.
        return 0.0
    return parse_duration("time_left", f"00:{text:0>5}" if text.count(":") == 1 else text)


def _list_jobs(selection: str) -> list[list[str]]:
    """Return the id and the remaining time of each selected job that has not finished completing."""
    output = run_command(["squeue", "--noheader", "--all", "--format=%A %L", selection])
    return [line.split() for line in output.splitlines()]
