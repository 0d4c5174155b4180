"""After Slurm drains a reserved node, the reservation looks whole, but its user's script is refused.

Promise: SLURM-11, any shortage of a reservation records an event and is a warning of `status`. URG-19, a
    reservation guarantees its user N nodes.
Steps: two of three nodes are reserved for 2 hours. Slurm drains one of them, as a health check does. The
    third stays idle for 25 s, and then a job of 10 hours takes it. The reservation's user requests two nodes
    for a script. The control has no drain.
Expected: the bridge replaces the drained node and the script is granted, or the reservation shows its
    shortage.
Got (bc6dc483, Slurm 22.05.8): the script is refused, while `reservation list` and `status` show no shortage.
Cause: integrations/slurm/bridge.py reports a drain as a maintenance in `holder_time_limit_s` (4 hours), so
    the node still counts for a shorter reservation. Slurm starts no job on it, so only a command can use it.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import (
    create_reservation,
    run_command,
    run_slurm_reproduction,
    start_site,
    submit_batch_jobs,
    write_script,
)
from support import Result, require_control, require_setup

NODE_COUNT, RESERVED_COUNT = 3, 2


def check_script(has_drain):
    with start_site(NODE_COUNT) as site:
        require_setup(create_reservation("beamtime", RESERVED_COUNT) is None, "the reservation is refused")
        if has_drain:
            run_command(
                "scontrol", "update", f"NodeName={site.list_node_names()[0]}", "State=DRAIN", "Reason=health"
            )
            time.sleep(25)
        submit_batch_jobs(NODE_COUNT)
        time.sleep(5)
        missing_count, warnings = site.count_missing_nodes(), site.list_warnings()
        request = site.request_script(
            write_script("scan.sh", "#SBATCH --output=/dev/null"), RESERVED_COUNT, 40
        )
        is_correct = request.status == "granted" or (has_drain and missing_count > 0)
        return Result(is_correct, f"{request.status} ({request.reason}), {missing_count=}, {warnings=}")


def check_drain():
    require_control(check_script(has_drain=False))
    return check_script(has_drain=True)


run_slurm_reproduction(check_drain)
