"""What the tests of the bridge read from Slurm and from the probes."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

from nodelease.verify.waiting import wait_until
from tests.slurm.private_slurm import run_slurm_command

NODE_COUNT = 8
TIMEOUT_S = 90


def list_unequal_node_lines(base_port):
    return [
        "GresTypes=gpu",
        f"NodeName=n[1-6] Port=[{base_port + 1}-{base_port + 6}] CPUs=2 RealMemory=500",
        f"NodeName=n7 Port={base_port + 7} CPUs=2 RealMemory=2000 Features=ib,rack=r2",
        f"NodeName=n8 Port={base_port + 8} CPUs=2 RealMemory=500 Features=ib Gres=gpu:2",
    ]


def list_holders(states="PENDING,RUNNING,COMPLETING"):
    """Return the node of each holder by job id, according to Slurm."""
    options = ["--array", f"--states={states}", "--name=nodelease-holder,nodelease-loan", "--format=%i|%N"]
    return dict(line.split("|") for line in run_slurm_command("squeue", "--noheader", *options).splitlines())


def read_job(job_id):
    output = subprocess.check_output(
        ["scontrol", "show", "job", job_id], env=os.environ | {"SLURM_TIME_FORMAT": "%s"}, text=True
    )
    return dict(re.findall(r"(\w+)=(\S*)", output))


def list_pool_nodes(site):
    return sorted(node.name for node in site.client.list_nodes() if node.name != "node0001")


def wait_for(condition):
    return wait_until(condition, TIMEOUT_S, "the condition")


def fill_pool(site, node_count=NODE_COUNT):
    site.workload.start_pilot("work", 1, max_nodes=node_count)
    site.workload.wait_until_busy(TIMEOUT_S, node_count)


def wait_for_probes(site, owner, node_count):
    def get_probes():
        site.workload.evidence.read_new_records()
        probes = site.workload.evidence.executions_by_owner.get(owner, [])
        return len(probes) == node_count and probes

    return wait_for(get_probes)


def check_gate(site):
    verdict = site.workload.finish()
    assert verdict.is_passed, verdict.format_summary()
    assert site.client.get_pilot("work").incarnation == 1
    return verdict


def find_agent_pids(node):
    """Return the holder's supervisor, the sentinel and its parent, and the agent, without containments."""
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            variables = set((path / "environ").read_text().split("\0"))
            is_holder = "slurm.holder" in (path / "cmdline").read_text()
            if (
                is_holder
                and {f"SLURMD_NODENAME={node}", f"SLURM_CONF={os.environ['SLURM_CONF']}"} <= variables
            ):
                pids.append(int(path.name))
    return pids


def freeze_holder(node):
    pids = find_agent_pids(node)
    assert pids
    for pid in pids:
        if Path(f"/proc/{pid}/comm").read_text().startswith("python") and read_parent_pid(pid) in pids:
            os.kill(pid, signal.SIGSTOP)


def read_parent_pid(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
