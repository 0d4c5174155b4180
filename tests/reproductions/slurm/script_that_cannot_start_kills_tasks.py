"""Tasks are killed for urgent scripts with a missing `--output` directory or interpreter, or with `--begin`.

Steps: a busy pilot has all 3 nodes. Scripts for one node have `#SBATCH --output=logs/%j.out` where `logs`
    does not exist, the first line `#!/bin/bsah`, and `#SBATCH --begin=now+60`. No fault is needed. The
    control has the first line, and `logs` exists.
Promises: SLURM-5, "A bad script is rejected before any task is killed"; URG-10.
Expected: each script runs, or is rejected before any task is killed.
Got (0063adee): each kills the tasks of a node and never runs. That without an interpreter is even `granted`.
Cause: scheduler/api/program_check.py:25 skips scripts. integrations/slurm/scripts.py:27 lacks `--begin`, and
    requirements.py reads neither the held job's `StdOut` nor its `EligibleTime`.
"""

from pathlib import Path

from _helpers import CPU_COUNT, run_slurm_reproduction, start_site
from support import Result, require_control, wait_until

from nodelease import InvalidInputError

NODE_COUNT = 3


def run_script(site, header):
    def wait_for_tasks():
        wait_until(lambda: site.count_tasks("tomo", "running") == NODE_COUNT * CPU_COUNT, "tasks ran", 90)

    wait_for_tasks()
    killed_count = site.count_killed_attempts("tomo")
    Path("ran").unlink(missing_ok=True)
    (path := Path("scan.sh").absolute()).write_text(f"{header}\ntouch ran\n")
    try:
        request = site.request_script(path, 1, 10, grace_s=0)
    except InvalidInputError as error:
        return Result(True, f"{header!r} is rejected: {error}")
    site.client.wait_for_urgent(request.id, timeout_s=30)
    killed_count = site.count_killed_attempts("tomo") - killed_count
    has_run = Path("ran").exists()
    return Result(has_run or not killed_count, f"{header!r}: {request.status}, {has_run=}, {killed_count=}")


def check_scripts():
    with start_site(NODE_COUNT, min_nodes=NODE_COUNT, poll_interval_s=1) as site:
        site.wait_for_free_nodes(NODE_COUNT)
        site.start_busy_pilot("tomo", NODE_COUNT)
        Path("existing").mkdir()
        control = run_script(site, "#!/bin/sh\n#SBATCH --output=existing/%j.out")
        require_control(Result(Path("ran").exists(), control.message))
        headers = (
            "#!/bin/sh\n#SBATCH --output=logs/%j.out",
            "#!/bin/bsah",
            "#!/bin/sh\n#SBATCH --begin=now+60",
        )
        errors = [message for is_correct, message in (run_script(site, h) for h in headers) if not is_correct]
        return Result(not errors, f"{len(errors)} of 3 scripts killed tasks for nothing {errors}")


run_slurm_reproduction(check_scripts)
