"""An urgent script runs before its `--start-after` and is `refused`, if somebody releases its held job.

Steps: a script is requested with a `--start-after` of 60 s, so its job waits as JobHeldUser. Its user
    releases all of their held jobs with `scontrol release`. Slurm has an idle node. The control releases
    nothing.
Promises: URG-5 (no command starts before `--start-after`), URG-6 (a refused request's command never starts),
    SLURM-4 (a script runs on exactly the chosen nodes).
Expected: the script does not run in the next seconds.
Got (0063adee): it runs at once, and the request is `refused`, so a caller's fallback would run it again.
Cause: integrations/slurm/scripts.py:134 creates `pending` at the submission, and the wrapper needs nothing
    else to start. scheduler/batch_pool/transfers.py:81 refuses although the report says that it has started.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _helpers import run_command, run_slurm_reproduction, start_site, write_script
from support import Result, require_control, wait_until


def request_script(site, request_id, *, is_released):
    script = write_script("scan.sh", "touch ran")
    options = {"id": request_id, "start_after_s": 60}
    ThreadPoolExecutor(1).submit(site.request_script, script, 1, 120, **options)
    job_id = wait_until(
        lambda: next((r.batch_job_id for r in site.client.list_urgent() if r.id == request_id), None),
        "the job was submitted",
    )
    if is_released:
        run_command("scontrol", "release", job_id)
    time.sleep(8)
    request, has_run = site.client.get_urgent(request_id), Path("ran").exists()
    return Result(not has_run, f"{has_run=}, and the request is {request.status}: {request.reason}")


def check_release():
    with start_site(3, min_nodes=2, max_nodes=2, poll_interval_s=4) as site:
        site.wait_for_free_nodes(2)
        require_control(request_script(site, "control", is_released=False))
        return request_script(site, "released", is_released=True)


run_slurm_reproduction(check_release)
