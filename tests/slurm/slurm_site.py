"""A private Slurm, a local cluster without nodes of its own, and the bridge between them."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from nodelease import Client
from nodelease.local.cluster import LocalCluster
from nodelease.verify.temporary_cluster import start_temporary_cluster
from nodelease.verify.workload import Workload
from tests.slurm.private_slurm import (
    BASE_PORT,
    PrivateSlurm,
    replace_config_lines,
    run_slurm_command,
    start_private_slurm,
)

# The lines of docs/slurm.md, except for SchedulerParameters.
CONFIG_LINES = (
    "PreemptType=preempt/partition_prio",
    "PreemptMode=CANCEL",
    "SlurmctldParameters=preempt_send_user_signal",
    "PartitionName=pool Nodes=ALL PriorityTier=1 PreemptMode=CANCEL GraceTime=60",
    "PartitionName=loan Nodes=ALL PriorityTier=1 PreemptMode=OFF",
    "PartitionName=batch Nodes=ALL PriorityTier=5 PreemptMode=OFF Default=YES",
    "PartitionName=urgent Nodes=ALL PriorityTier=10 PreemptMode=OFF",
)
# Runs a probe on each node of a Slurm job. Slurm has no epochs, so the probe takes the one after that of the
# node's last ownership. nodelease uses that one for a revocation.
PROBE_SCRIPT = """#!/bin/sh
#SBATCH --output=/dev/null
export NODELEASE_OWNER=$2
exec srun --ntasks-per-node=1 sh -c '
    read -r previous < "$0/nodes/$SLURMD_NODENAME/current"
    shift
    export NODELEASE_NODE=$SLURMD_NODENAME NODELEASE_EPOCH=$((${previous##*@} + 1))
    exec "$@"' "$@"
"""


class SlurmWorkload(Workload):
    """Its urgent requests name a batch script."""

    _uses_batch_scripts = True

    def _create_urgent_command(self, owner: str, duration_s: float) -> list[str]:
        return self.create_script_command(owner, duration_s)

    def create_script_command(self, owner: str, duration_s: float) -> list[str]:
        script_path = self.evidence.directory / "probe.sbatch"
        script_path.write_text(PROBE_SCRIPT)
        probe = self.evidence.create_command(owner, duration_s)
        return [str(script_path), str(self.evidence.directory), owner, *probe]

    def submit_slurm_job(self, owner: str, duration_s: float, *options: str) -> str:
        """Submit probes directly to Slurm, as a user who does not know nodelease. Return the job's id."""
        command = self.create_script_command(owner, duration_s)
        return run_slurm_command("sbatch", "--parsable", "--exclusive", *options, *command)


class SlurmSite:
    def __init__(self, slurm: PrivateSlurm, cluster: LocalCluster, workload: SlurmWorkload) -> None:
        self.slurm, self.cluster, self.workload = slurm, cluster, workload
        self.client = workload.client
        self.bridge_log_path = cluster.state_directory / "logs" / "bridge.log"
        self.bridge: subprocess.Popen[bytes] | None = None

    def start_bridge(self, **popen_options: Any) -> None:
        options = [
            f"--config={self.cluster.site_config_path}",
            f"--client-config={self.cluster.client_config_path}",
        ]
        with self.bridge_log_path.open("ab") as log_file:
            self.bridge = subprocess.Popen(
                [sys.executable, "-m", "nodelease", "slurm", "run", *options],
                stderr=log_file,
                env={**os.environ, "TMPDIR": str(self.slurm.directory)},
                **popen_options,
            )

    def kill_bridge(self) -> None:
        if self.bridge is not None:
            self.bridge.kill()
            self.bridge.wait()


@contextlib.contextmanager
def start_slurm_site(
    node_count: int,
    slots: int,
    pool: Mapping[str, object],
    config_lines: Sequence[str] = (),
    base_port: int = BASE_PORT,
    cluster_options: Mapping[str, Any] = {},
    workload_type: type[Any] = SlurmWorkload,
    files: Mapping[str, str] = {},
    **workload_options: Any,
) -> Iterator[SlurmSite]:
    """Yield a site whose bridge is not started yet. `pool` overrides keys of site.toml's [pool] table."""
    names = [f"n{number}" for number in range(1, node_count + 1)]
    pool = {"partition": "pool", "urgent_partition": "urgent", "max_nodes": node_count, **pool}
    with contextlib.ExitStack() as stack:
        cluster, evidence_directory = stack.enter_context(
            start_temporary_cluster(1, slots, external_agent_names=names, pool=pool, **cluster_options)
        )
        _drain_local_node(cluster.client_config_path)
        slurm = stack.enter_context(
            start_private_slurm(
                node_count, slots, replace_config_lines(CONFIG_LINES, config_lines), base_port, files
            )
        )
        workload = stack.enter_context(
            workload_type(
                cluster.client_config_path, evidence_directory, node_names=names, **workload_options
            )
        )
        site = SlurmSite(slurm, cluster, workload)
        stack.callback(site.kill_bridge)
        yield site


def _drain_local_node(client_config_path: Path) -> None:
    with Client(client_config_path) as client:
        client.drain_nodes([node.name for node in client.list_nodes()])
