"""While another user's urgent script runs, a reservation waits for that script's nodes, and jobs take the
idle ones.

Promise: SLURM-11, no Slurm job takes the nodes of a reservation. URG-19, it guarantees N nodes for the whole
    period.
Steps: slurm.conf has the manual's lines. An urgent script of 5 hours runs on two of four nodes. Another user
    reserves two nodes from 10 minutes ahead, which Slurm confirms because two are idle. 20 s later, jobs of
    10 hours are submitted for all nodes. The control runs an urgent command in place of the script.
Expected: the reservation gets guaranteed holders on the two idle nodes, and no job starts.
Got (bc6dc483, Slurm 22.05.8): its holders wait for the script's nodes, and the jobs take the idle ones.
    Neither `reservation list` nor `status` shows a shortage.
Cause: scheduler/batch_pool/guarantees.py assigns any shortage to the nodes of any open script, whoever owns
    it and whenever it ends. integrations/slurm/guarantees.py then excludes all other nodes from the holders.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import (
    create_reservation,
    format_start_time,
    list_job_nodes,
    list_waiting_reasons,
    run_slurm_reproduction,
    start_site,
    submit_batch_jobs,
    write_script,
)
from support import Result, poll_until, require_control, require_setup

NODE_COUNT, RESERVED_COUNT = 4, 2


def check_reservation(has_script):
    with start_site(NODE_COUNT) as site:
        script = write_script("scan.sh", "#SBATCH --output=/dev/null", "exec sleep 18000")
        request = site.request_command(2, 60, [str(script)], walltime_s=18_000, is_batch_script=has_script)
        require_setup(request.status == "granted", f"the request is {request.status}: {request.reason}")
        refusal = create_reservation("beamtime", RESERVED_COUNT, format_start_time(600), user="nobody")
        require_setup(refusal is None, f"the reservation is refused: {refusal}")
        time.sleep(20)
        submit_batch_jobs(NODE_COUNT)
        poll_until(lambda: "idle" not in site.slurm.get_node_states().values(), 40)
        job_nodes, missing_count = list_job_nodes("batch"), site.count_missing_nodes()
        message = (
            f"urgent jobs on {list_job_nodes('urgent')}, waiting for {list_waiting_reasons()}, {job_nodes=}"
        )
        return Result(not job_nodes, f"{message}, {missing_count=}, warnings={site.list_warnings()}")


def check_other_script():
    require_control(check_reservation(has_script=False))
    return check_reservation(has_script=True)


run_slurm_reproduction(check_other_script)
