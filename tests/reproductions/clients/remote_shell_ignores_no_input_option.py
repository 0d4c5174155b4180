"""`$NODELEASE_RSH -n` reads its input, so a loop over the host file succeeds after the first node.

Steps: a `--once` job on 3 nodes runs ssh's usual loop,
    `while read node; do $NODELEASE_RSH -n $node COMMAND; done < $NODELEASE_HOSTFILE`. No fault is needed.
    The control has `< /dev/null` in place of `-n`.
Promise: MPI-4 (docs/parallel.md: the program "is called like `ssh NODE COMMAND`"), LIM-13.
Expected: the command runs on every node, or the option is rejected.
Got (747385b): the job succeeds, and the command has run on one node.
Cause: launch/remote_shell.py:20 discards every option, and the step then consumes the rest of the file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import NO_HEADROOM, Result, read_words, require_setup, run_reproduction, start_cluster

NODE_COUNT = 3


def run_loop(client, option):
    Path("nodes").unlink(missing_ok=True)
    command = f"$NODELEASE_RSH {option} $node 'echo $NODELEASE_NODE >> nodes'"
    script = f"while read node; do {command}; done < $NODELEASE_HOSTFILE"
    job = client.submit_job(["sh", "-ec", script], nodes=NODE_COUNT, walltime_s=60, is_once=True)
    return client.wait_for_job(job.id).state, len(set(read_words("nodes")))


def check_remote_shell():
    with start_cluster(NODE_COUNT, settings=[NO_HEADROOM]) as cluster:
        outcome = run_loop(cluster.client, "< /dev/null")
        require_setup(outcome == ("succeeded", NODE_COUNT), f"the control run has {outcome=}")
        state, node_count = run_loop(cluster.client, "-n")
        return Result(
            state != "succeeded" or node_count == NODE_COUNT,
            f"the job is {state}, and the command ran on {node_count} of {NODE_COUNT} nodes",
        )


run_reproduction(check_remote_shell)
