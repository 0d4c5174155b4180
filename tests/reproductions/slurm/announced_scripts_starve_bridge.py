"""While about ten urgent scripts wait for their `--start-after`, the bridge lists no job and adds no holder.

Steps: one script more than `poll_interval_s` has seconds is requested for a start in 20 minutes: 11 with the
    default, and 5 here. Then an earlier script exits with 0, and a job needs a node that Slurm has idle. No
    fault is needed. The control has one waiting script.
Promises: SLURM-8 (the pool grows with demand, and `status` says why if it cannot), SLURM-5, JOB-5.
Expected: the earlier script is `succeeded`, and the job runs.
Got (0063adee): the script stays `running`, the job stays queued, and `status` has no warning.
Cause: integrations/slurm/bridge.py:76 prefers every call of a transfer to the listing and to the holders'
    calls, at one call a second. transfers.py:187 has a `ReadRequirements` due for each held job at every
    poll.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from _helpers import run_slurm_reproduction, start_site, write_script
from support import Result, poll_until, require_control, require_setup, wait_until

POLL_INTERVAL_S = 4
SCRIPT_COUNT = POLL_INTERVAL_S + 1
POOL_NODE_COUNT = SCRIPT_COUNT + 1
NODE_LINES = (
    f"NodeName=n[1-{POOL_NODE_COUNT}] Port=[7001-{7000 + POOL_NODE_COUNT}] CPUs=2",
    *(
        f"NodeName=n{n} Port={7000 + n} CPUs=2 Features=f{n}"
        for n in (POOL_NODE_COUNT + 1, POOL_NODE_COUNT + 2)
    ),
)


def check_progress(site, script_count, label):
    def list_waiting_requests():
        return [r for r in site.client.list_urgent() if r.status == "pending" and r.batch_job_id]

    first = site.request_script(write_script("first.sh", f"until [ -e {label} ]; do sleep 0.1; done"), 1, 30)
    require_setup(first.status == "granted", f"the first script is {first.status}: {first.reason}")
    path, executor = write_script("later.sh", "true"), ThreadPoolExecutor(script_count)
    for _ in range(script_count - len(list_waiting_requests())):
        executor.submit(site.request_script, path, 1, 1300, start_after_s=1200)
    wait_until(lambda: len(list_waiting_requests()) == script_count, "the scripts were submitted")
    time.sleep(POLL_INTERVAL_S + 1)  # Until the first `ReadRequirements` is due again.
    Path(label).touch()
    job_id = site.client.submit_job(["true"], nodes=1, walltime_s=20, labels={label: "yes"}).id

    def read_states():
        return site.client.get_urgent(first.id).state, site.client.get_job(job_id).state

    is_correct = poll_until(lambda: read_states() == ("succeeded", "succeeded"), 22)
    warnings = site.client.get_status().warnings
    return Result(
        is_correct, f"with {script_count=}, the script and the job are {read_states()}; {warnings=}"
    )


def check_bridge():
    with start_site(
        POOL_NODE_COUNT + 2, NODE_LINES, min_nodes=POOL_NODE_COUNT, poll_interval_s=POLL_INTERVAL_S
    ) as site:
        site.wait_for_free_nodes(POOL_NODE_COUNT)
        require_control(check_progress(site, 1, f"f{POOL_NODE_COUNT + 1}"))
        return check_progress(site, SCRIPT_COUNT, f"f{POOL_NODE_COUNT + 2}")


run_slurm_reproduction(check_bridge)
