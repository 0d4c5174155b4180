"""A notice kills the reader of a handler's named pipe, so the handler cannot write its checkpoint.

Steps: a task handles USR1 by writing its state to a descriptor that `gzip` reads. Its pilot, which has
    `--signal USR1 --notice 10`, is stopped. The descriptor is a named pipe, and in the control run an
    anonymous one.
Promise: TASK-20 (the readers of a handler's pipe get no signal).
Expected: the checkpoint has the state.
Got: `gzip` dies of USR1, the handler gets SIGPIPE, and the checkpoint is empty.
Cause: `_select_written_pipes` in agent/containment/notice.py accepts only targets that start with "pipe:".
"""

import gzip
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster, wait_until

ANONYMOUS_PIPE = "exec 3> >(exec gzip > state.gz)"
NAMED_PIPE = "mkfifo pipe; gzip < pipe > state.gz & exec 3> pipe"
HANDLER = "trap 'sleep 0.5; echo saved >&3; exit' USR1; touch ready; while :; do sleep 0.1; done"


def read_checkpoint(setup):
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1, signal_number=int(signal.SIGUSR1), notice_s=10)
        cluster.start_tasks("tomo", [["bash", "-c", f"{setup}; {HANDLER}"]], 1)
        wait_until(Path("ready").exists, "the task had its handler")
        cluster.client.stop_pilot("tomo")
        cluster.client.wait_for_pilot_end("tomo", timeout_s=30)
        state = gzip.decompress(Path("state.gz").read_bytes())
        return Result(state == b"saved\n", f"the checkpoint has {state=}")


def check_checkpoint():
    require_control(read_checkpoint(ANONYMOUS_PIPE))
    return read_checkpoint(NAMED_PIPE)


run_reproduction(check_checkpoint)
