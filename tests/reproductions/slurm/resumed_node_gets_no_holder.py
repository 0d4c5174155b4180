"""After `node resume`, the pool stays below `min_nodes` for up to four minutes while the resumed nodes idle
in Slurm.

Steps: the pool has `min_nodes = 4` on four nodes, without other Slurm jobs. Two nodes are drained until their
    holders have left, and are then resumed. That is done twice, because a periodic resubmission can hide the
    fault once.
Promise: NODE-15 (`node resume` returns a node to service), and docs/slurm.md: a drained node gets no holder
    "until it is resumed", and the pool has "at least `min_nodes`" guaranteed nodes.
Expected: the pool has four nodes again within 30 s. In release 0.5.0 the drained nodes keep their holders.
Got (bc6dc483): it keeps two. `status` warns that "Slurm is certain of 2 further nodes only in 31535992 s".
Cause: the substitutes that the bridge submits during the drain have `--exclude=n[2-3]`, and stay pending.
    They count as incoming, and `_format_job_key` (integrations/slurm/guarantees.py) omits the excluded nodes,
    so only `RESUBMISSION_INTERVAL_S` (240 s) replaces them.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import run_command, run_slurm_reproduction, start_site
from support import Result, poll_until, run_cli, wait_until

NODE_COUNT, DRAINED_NODES = 4, ("n2", "n3")
RETURN_TIMEOUT_S = 30


def drain_and_resume_nodes(site):
    def are_idle():
        states = site.slurm.get_node_states()
        return all(states[name] == "idle" for name in DRAINED_NODES)

    run_cli("node", "drain", ",".join(DRAINED_NODES), "--grace", 0, check=True)
    wait_until(are_idle, "the drained nodes' holders had left", 60)
    time.sleep(5)
    run_cli("node", "resume", ",".join(DRAINED_NODES), check=True)
    start_s = time.monotonic()
    is_complete = poll_until(lambda: len(site.list_node_names("free")) == NODE_COUNT, RETURN_TIMEOUT_S)
    exclusions = run_command("squeue", "--noheader", "--states=PENDING", "--format=%x").split()
    return Result(
        is_complete,
        f"{time.monotonic() - start_s:.0f} s after the resume, the pool has "
        f"{site.list_node_names('free')}, Slurm has "
        f"{site.slurm.get_node_states()}, and pending holders have {exclusions=}; "
        f"{site.client.get_status().warnings}",
    )


def check_resumed_nodes():
    with start_site(NODE_COUNT, min_nodes=NODE_COUNT, poll_interval_s=1) as site:
        site.wait_for_free_nodes(NODE_COUNT)
        result = drain_and_resume_nodes(site)
        return drain_and_resume_nodes(site) if result.is_correct else result


run_slurm_reproduction(check_resumed_nodes)
