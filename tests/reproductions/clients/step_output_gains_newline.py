"""`nodelease exec -- PROGRAM > FILE` adds a byte to binary output if the step has several ranks.

Steps: the script of a `--once` job on 2 nodes runs three steps, each with `>> frames.raw`. In each step
    only rank 0 writes, 100 doubles. No fault is needed. The control job has one node.
Promise: MPI-6 (`nodelease exec` prints the step's output), LIM-13.
Expected: the file has the 300 doubles that rank 0 wrote, as with `mpirun` and with release 0.4.0.
Got (747385b): the job succeeds. Each frame is followed by a newline, so all later values are misaligned.
Cause: launch/line_buffer.py:22 terminates the last line of every stream, and launch/step_client.py:210
    calls that even if no other rank has written to the descriptor.
"""

import array
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import CLI, NO_HEADROOM, Result, require_control, require_setup, run_reproduction, start_cluster

PROGRAM = """
import array, os, sys
if os.environ["NODELEASE_RANK"] == "0":
    sys.stdout.buffer.write(array.array("d", range(100)))
"""


def check_frames(client, node_count):
    path = Path(f"frames-{node_count}.raw")
    script = f'for frame in 1 2 3; do "$@" exec -- {sys.executable} frame.py >> {path}; done'
    job = client.submit_job(["sh", "-ec", script, "sh", *CLI], nodes=node_count, walltime_s=60, is_once=True)
    require_setup(client.wait_for_job(job.id).state == "succeeded", "the job has failed")
    actual, expected = path.read_bytes(), array.array("d", range(100)) * 3
    values = array.array("d", actual[: len(actual) // 8 * 8])
    wrong_count = sum(left != right for left, right in zip(values, expected, strict=False))
    return Result(
        actual == expected.tobytes(),
        f"the job succeeded; the file has {len(actual)} of 2400 bytes, and {wrong_count} wrong values",
    )


def check_step_output():
    with start_cluster(2, settings=[NO_HEADROOM]) as cluster:
        Path("frame.py").write_text(PROGRAM)
        require_control(check_frames(cluster.client, 1))
        return check_frames(cluster.client, 2)


run_reproduction(check_step_output)
