"""How fast a real Slurm passes nodes from holder jobs to an urgent job. It needs root, and no nodelease.

Each case fills a fresh private Slurm with sleeping holders. journal/slurm-congestion.md has the results.
"""

import re
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

from command_line import create_parser, parse_count

from nodelease.verify.waiting import wait_until

sys.path.append(str(Path(__file__).parent.parent))

from tests.slurm.private_slurm import enter_namespaces, run_slurm_command, start_private_slurm

CASE_TIMEOUT_S = 100.0
LONG_TIMEOUT = "MessageTimeout=60"
EAGER = "sched_interval=1,sched_min_interval=0,batch_sched_delay=0,bf_interval=1,default_queue_depth=1000"
SPACED = EAGER.replace("sched_min_interval=0", "sched_min_interval=200000")
# A holder ends at a line in its FIFO or at a signal, and records any end but one by SIGKILL.
HOLDER_SCRIPT = """#!/bin/bash
trap 'echo $SLURM_JOB_NUM_NODES >> ended' EXIT
trap 'exit 0' TERM USR1
mkfifo fifo$SLURM_JOB_ID
echo $SLURM_JOB_NODELIST fifo$SLURM_JOB_ID >> started
read <> fifo$SLURM_JOB_ID
"""


class Case(NamedTuple):
    holder_node_count: int = 1
    is_preemptible: bool = True  # Otherwise the benchmark ends the holders.
    is_named: bool = False  # The urgent job has a --nodelist.
    grace_s: int = 0
    release_rate: float = 0.0  # Nodes a second; 0 is all at once.
    scheduler_parameters: str = EAGER
    config_lines: tuple[str, ...] = ()
    has_epilog: bool = False  # With one, a job that exits by itself also sends MESSAGE_EPILOG_COMPLETE.


EXIT = Case(is_preemptible=False, is_named=True, has_epilog=True)
GRACE = Case(grace_s=60, has_epilog=True)
CASES = {
    "preempt": Case(),
    "preempt_defer": Case(scheduler_parameters=f"defer,{EAGER}"),
    "preempt_spaced": Case(scheduler_parameters=SPACED),
    "preempt_linear": Case(config_lines=("SelectType=select/linear", "SelectTypeParameters=CR_Memory")),
    "preempt_timeout": Case(config_lines=(LONG_TIMEOUT,)),
    "preempt_10_nodes": Case(holder_node_count=10),
    "preempt_named": Case(is_named=True),
    "grace": GRACE,
    "grace_defer": GRACE._replace(scheduler_parameters=f"defer,{EAGER}"),
    "grace_defer_timeout": GRACE._replace(
        scheduler_parameters=f"defer,{EAGER}", config_lines=(LONG_TIMEOUT,)
    ),
    "grace_spaced": GRACE._replace(scheduler_parameters=SPACED),
    "grace_named": GRACE._replace(is_named=True),
    "exit": EXIT,
    "exit_paced": EXIT._replace(release_rate=50),
    "exit_10_nodes": EXIT._replace(holder_node_count=10),
}


def read_rows(path: Path) -> list[list[str]]:
    return [line.split() for line in path.read_text().splitlines()] if path.exists() else []


def run_case(case: Case, node_count: int, request_node_count: int) -> str:
    preempt_mode = "CANCEL" if case.is_preemptible else "OFF"
    config_lines = [
        "ProctrackType=proctrack/pgid",
        "PreemptType=preempt/partition_prio",
        "PreemptMode=CANCEL",
        "SlurmctldParameters=preempt_send_user_signal",
        "KillWait=2",
        *case.config_lines,
        *(["Epilog=/bin/true"] if case.has_epilog else []),
        f"SchedulerParameters={case.scheduler_parameters}",
        f"PartitionName=pool Nodes=ALL PriorityTier=1 PreemptMode={preempt_mode} GraceTime={case.grace_s}",
        "PartitionName=urgent Nodes=ALL PriorityTier=10 PreemptMode=OFF",
    ]
    with start_private_slurm(node_count, 1, config_lines) as slurm:
        directory = slurm.directory
        sbatch = ["sbatch", "--exclusive", "--time=30", "--output=/dev/null", f"--chdir={directory}"]
        holder_count = node_count // case.holder_node_count
        options = [f"--array=1-{holder_count}", f"--nodes={case.holder_node_count}", "--signal=B:USR1@0"]
        run_slurm_command(*sbatch, "--partition=pool", *options, script=HOLDER_SCRIPT)
        wait_until(lambda: len(read_rows(directory / "started")) == holder_count, 400, "the holders")
        time.sleep(3)
        victims = read_rows(directory / "started")[: request_node_count // case.holder_node_count]
        options = [f"--nodelist={','.join(row[0] for row in victims)}"] if case.is_named else []
        run_slurm_command("sdiag", "--reset")
        started_at_s = time.monotonic()
        options += ["--partition=urgent", f"--nodes={request_node_count}"]
        run_slurm_command(*sbatch, *options, script="#!/bin/sh\ntouch urgent; sleep 600\n")
        for index, (_, fifo_name) in enumerate([] if case.is_preemptible else victims):
            if case.release_rate:
                time.sleep(max(0.0, started_at_s + index / case.release_rate - time.monotonic()))
            (directory / fifo_name).write_text("\n")
        while not (directory / "urgent").exists() and time.monotonic() < started_at_s + CASE_TIMEOUT_S:
            time.sleep(0.02)
        start = f"{time.monotonic() - started_at_s:.1f} s" if (directory / "urgent").exists() else "timeout"
        time.sleep(2)
        ended_count = sum(int(row[0]) for row in read_rows(directory / "ended"))
        report = subprocess.run(["sdiag"], capture_output=True, text=True).stdout
        cycles = re.search(r"Total cycles:\s*(\d+)\s*Mean cycle:\s*(\d+)", report)
        passes = f"{cycles[1]} scheduling passes of {int(cycles[2]) / 1000:.0f} ms" if cycles else "no sdiag"
        log_text = slurm.controller_log_path.read_text()
        return f"{start}, {ended_count} nodes ended, {passes}, {log_text.count('error:')} logged errors"


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=1000)
    parser.add_argument("--request-nodes", type=parse_count, default=300)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    options = parser.parse_args()
    enter_namespaces()
    for name in options.cases:
        print(f"{name}: {run_case(CASES[name], options.nodes, options.request_nodes)}", flush=True)


if __name__ == "__main__":
    main()
