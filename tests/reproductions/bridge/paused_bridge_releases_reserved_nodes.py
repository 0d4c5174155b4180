"""A bridge that resumes after a pause releases the holders of a reservation, and Slurm jobs take the nodes.

Promise: SLURM-11, no Slurm job takes the nodes of a reservation. OWN-14, a pause costs no right answer.
Steps: idle_timeout_s=20, and Slurm has an Epilog, so it schedules as soon as a job ends. After an urgent
    command, two idle guaranteed holders remain, and Slurm jobs of 10 hours wait for their nodes. The bridge
    is paused for 6 s, across the end of the idle timeout. Meanwhile both nodes are reserved from now on,
    which is accepted because they are in the pool. The reservation's user then requests both. In the control
    the bridge does not pause.
Expected: the holders stay and the request is granted, or the reservation is refused.
Got (bc6dc483, Slurm 22.05.8): both holders leave, jobs take one node or both, and the request is refused.
Cause: integrations/slurm/holders.py selects holders by the state from before the pause, and
    scheduler/batch_pool/pool.py decommissions them without a check that they are still not needed.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_reservation, list_job_nodes, run_slurm_reproduction, start_site, submit_batch_jobs
from support import Result, require_control, require_setup

NODE_COUNT, IDLE_TIMEOUT_S = 2, 20


def check_reservation(has_pause):
    with start_site(NODE_COUNT, ["Epilog=/bin/true"], idle_timeout_s=IDLE_TIMEOUT_S) as site:
        require_setup(
            site.request_command(NODE_COUNT, 40).status == "granted", "the first request is not granted"
        )
        submit_batch_jobs(NODE_COUNT)
        time.sleep(IDLE_TIMEOUT_S - 4)
        if has_pause:
            site.signal_process("bridge", signal.SIGSTOP)
            time.sleep(1.5)
        if refusal := create_reservation("beamtime", NODE_COUNT):
            return Result(has_pause, f"the reservation is refused: {refusal}")
        time.sleep(4)
        site.signal_process("bridge", signal.SIGCONT)
        time.sleep(10)
        request = site.request_command(NODE_COUNT, 20)
        message = f"{request.status} ({request.reason}), jobs on {list_job_nodes('batch')}"
        return Result(request.status == "granted", message)


def check_pause():
    require_control(check_reservation(has_pause=False))
    return check_reservation(has_pause=True)


run_slurm_reproduction(check_pause)
