"""The program of a holder job: one agent, until it is decommissioned or preempted or the job's limit is near.

Usage: python -m nodelease.integrations.slurm.holder SITE_CONFIG holder|short|loan|guaranteed [GRACE_S]

Without GRACE_S, Slurm never preempts the job. `PARENT_PID_VARIABLE` has the pid of its slurmstepd.
"""

import math
import os
import socket
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from nodelease import linux
from nodelease.agent.deadlines import HOLDER_EXIT_TIMEOUT_S
from nodelease.agent.main import AgentOptions, run_agent
from nodelease.agent.site.holder_exit import HolderOptions
from nodelease.config import load_site_config
from nodelease.directory_markers import expect_site_id
from nodelease.integrations.slurm.allocation import JOB_STATE_COMMAND, SlurmAllocation
from nodelease.integrations.slurm.batch_system import PARENT_PID_VARIABLE
from nodelease.integrations.slurm.command_line import parse_records, show_records
from nodelease.integrations.slurm.node_types import (
    apply_pool_settings,
    count_allocated_gpus,
    get_allocated_memory,
    read_node_types,
)
from nodelease.protocol.clock import read_clock_s, read_kernel_boot_id
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, UnavailableError
from nodelease.protocol.node import Holder
from nodelease.protocol.pool import NodeType

END_MARGIN_S = (
    HOLDER_EXIT_TIMEOUT_S + 3.0
)  # From the leave time until the job's limit, or the end of its grace.
RETRY_INTERVAL_S = 5.0


def _read_end_time_s(read_time_left_s: Callable[[], float], timeout_s: float) -> float:
    """Wait for slurmctld, because the bridge takes a holder's failure for a fault of its node."""
    deadline_s = read_clock_s() + timeout_s
    while True:
        try:
            return read_clock_s() + read_time_left_s()
        except UnavailableError as error:
            if read_clock_s() >= deadline_s:
                raise
            print(f"warning: {error}", file=sys.stderr)
            time.sleep(RETRY_INTERVAL_S)


def _read_reservation_time_left_s() -> float:
    """Slurm kills a job at the end of its reservation, which its time limit omits if that is magnetic."""
    if not (name := os.environ.get("SLURM_JOB_RESERVATION")):
        return math.inf
    records = parse_records(show_records("reservations"), "ReservationName")
    records = [fields for fields in records if fields["ReservationName"] == name]
    end_times = (int(fields["EndTime"]) for fields in records if "FLEX" not in fields["Flags"].split(","))
    return min(end_times, default=math.inf) - time.time()


def _read_node_type(name: str, allocation: SlurmAllocation, timeout_s: float) -> NodeType:
    try:
        return read_node_types(name).get(name, NodeType())
    except UnavailableError:
        _read_end_time_s(allocation.read_remaining_time_s, timeout_s)  # It returns once slurmctld answers.
    try:
        return read_node_types(name).get(name, NodeType())
    except UnavailableError as error:  # As with PrivateData=nodes.
        print(f"warning: this node gets no labels and no memory_mb: {error}", file=sys.stderr)
        return NodeType()


def run_holder(config_path: Path, kind: str, grace_s: float | None) -> int:
    expect_site_id(config := load_site_config(config_path), config_path)
    if (pool := config.pool) is None:
        raise InvalidInputError(f"{config_path} has no [pool] table on this node")
    started_at_s, allocation, timeout_s = read_clock_s(), SlurmAllocation(), config.timeouts.outage_limit_s
    job_end_time_s = _read_end_time_s(allocation.read_initial_time_left_s, timeout_s)
    reservation_end_time_s = _read_end_time_s(_read_reservation_time_left_s, timeout_s)
    leave_at_s = min(job_end_time_s, reservation_end_time_s) - END_MARGIN_S
    if kind == "loan":  # Slurm's limit is in whole minutes.
        leave_at_s = min(leave_at_s, started_at_s + config.policy.max_loan_s)
    # The site may shorten every holder. The other kinds say nothing of how long the next one lasts.
    is_variable = kind != "holder" or any(option.startswith("--time-min") for option in pool.submit_options)
    is_variable |= reservation_end_time_s < job_end_time_s
    lifetime_s = 0.0 if is_variable else min(leave_at_s - started_at_s, pool.holder_time_limit_s)
    holder = HolderOptions(
        Holder(
            f"{os.environ['SLURM_ARRAY_JOB_ID']}_{os.environ['SLURM_ARRAY_TASK_ID']}",
            kind == "loan",
            lifetime_s,
            kind == "guaranteed",
            read_kernel_boot_id(),
        ),
        leave_at_s,
        None if grace_s is None else min(max(0.0, grace_s - END_MARGIN_S), config.policy.reclaim_grace_s),
    )
    name = os.environ["SLURMD_NODENAME"]
    node_type = get_allocated_memory().limit_node_type(_read_node_type(name, allocation, timeout_s))
    node_type = apply_pool_settings(replace(node_type, gpus=count_allocated_gpus()), pool)
    with tempfile.TemporaryDirectory(prefix="nodelease-", ignore_cleanup_errors=True) as run_directory:
        options = AgentOptions(
            name,
            f"{socket.gethostname()}:0",
            Path(run_directory),
            pool.slots or int(os.environ["SLURM_CPUS_ON_NODE"]),
            node_type.memory_mb,
            node_type.gpus,
            node_type.labels,
            is_in_batch_job=True,
            job_state_command=JOB_STATE_COMMAND,
            holder=holder,
        )
        return run_agent(config, options)


if __name__ == "__main__":
    # Without its slurmstepd, Slurm signals nothing when the job ends, and starts the node's next job.
    linux.bind_to_parent(int(os.environ.pop(PARENT_PID_VARIABLE, os.getppid())))
    path, kind, *grace = sys.argv[1:]
    try:
        exit_code = run_holder(Path(path), kind, float(grace[0]) if grace else None)
    except NodeleaseError as error:
        sys.exit(f"error: {error}")
    os._exit(exit_code)  # The node's next job would wait for the interpreter's finalization.
