"""An urgent script is refused because of a later Slurm reservation that Slurm allows it to overlap.

Steps: all nodes of the pool are free. A reservation of all nodes starts in 3 minutes, and a script requests
    one node for 5 minutes. Either the reservation is the script's user's and has `Flags=MAGNETIC,FLEX`, or it
    has `MaxStartDelay` and the script has `#SBATCH --signal=R:...`. No fault is needed. In the control, the
    reservation starts in 20 minutes.
Promises: URG-8 (every feasible request is granted), SLURM-6 (the script's other #SBATCH lines apply).
Expected: both scripts are granted, as at 0063adee, where Slurm starts them within 2 s.
Got (f7a6c926): both are refused at once, "the cluster has 0 in holder jobs on which the batch system could
    start the script".
Cause: `list_reserved_nodes` (integrations/slurm/requirements.py:52) reads neither `Flags` nor
    `MaxStartDelay`, and a held job has no `Reservation` yet from a magnetic one.
"""

from _helpers import run_command, run_slurm_reproduction, start_site, write_script
from support import Result, require_control

# The reservation's fields, and the script's header.
CASES = (
    (("Flags=MAGNETIC,FLEX,IGNORE_JOBS",), ()),
    (("MaxStartDelay=10", "Flags=IGNORE_JOBS"), ("#SBATCH --signal=R:USR1@30",)),
)


def request_scripts(delay_minutes):
    errors = []
    for fields, header in CASES:
        with start_site(2, min_nodes=2, poll_interval_s=1) as site:
            site.wait_for_free_nodes(2)
            terms = (
                "ReservationName=r",
                f"StartTime=now+{delay_minutes}minutes",
                "Duration=60",
                "Users=root",
            )
            run_command("scontrol", "create", *terms, "Nodes=ALL", *fields)
            request = site.request_script(write_script("scan.sh", *header, "true"), 1, 20)
            if request.status != "granted":
                errors.append(f"{fields[0]}: {request.reason}")
    return Result(not errors, f"{len(errors)} of {len(CASES)} scripts are refused {errors}")


def check_requests():
    require_control(request_scripts(20))
    return request_scripts(3)


run_slurm_reproduction(check_requests)
