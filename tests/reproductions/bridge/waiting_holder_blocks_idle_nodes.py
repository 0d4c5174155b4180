"""While a guaranteed holder waits in Slurm, a request is refused beside idle nodes.

Promise: SLURM-12, a request with a window above 10 s that lacks nodes gets idle ones. Also URG-8.
Steps: slurm.conf has the manual's lines, and there are three nodes. An urgent script runs on the one node of
    a reservation, so its successor holder waits. Just after a backfill pass, a command asks for one node
    within 15 s. The control runs an urgent command in place of the script, so no holder waits.
Expected: the request is granted on one of the two idle nodes.
Got (bc6dc483, Slurm 22.05.8): it is refused after 12 s, and the reason does not mention Slurm. Its holder
    waits with the reason Priority until the next backfill pass (bf_interval, 30 s by default).
Cause: integrations/slurm/acquisitions.py submits the successor with --exclude and no --nodelist, in the same
    partition and with the same --nice as later holders. When such a job cannot start, Slurm's main scheduler
    skips the rest of its partition. Lines 105 and 171 trust --test-only, which ignores that.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import (
    create_reservation,
    list_waiting_reasons,
    run_command,
    run_slurm_reproduction,
    start_site,
    write_script,
)
from support import Result, poll_until, require_control, require_setup


def count_backfill_passes():
    return int(re.search(r"Backfilling stats.*?Total cycles: (\d+)", run_command("sdiag"), re.DOTALL)[1])


def check_request(has_script):
    with start_site(3) as site:
        require_setup(create_reservation("beamtime", 1) is None, "the reservation is refused")
        script = write_script("scan.sh", "#SBATCH --output=/dev/null", "exec sleep 600")
        first = site.request_command(1, 40, [str(script)], walltime_s=900, is_batch_script=has_script)
        require_setup(first.status == "granted", f"the first request is {first.status}: {first.reason}")
        if has_script:
            pass_count = count_backfill_passes()
            poll_until(lambda: count_backfill_passes() > pass_count, 35)
        waiting_reasons, states = list_waiting_reasons(), site.slurm.get_node_states()
        request = site.request_command(1, 15)
        return Result(
            request.status == "granted", f"{request.status} ({request.reason}), {states=}, {waiting_reasons=}"
        )


def check_waiting_holder():
    require_control(check_request(has_script=False))
    return check_request(has_script=True)


run_slurm_reproduction(check_waiting_holder)
