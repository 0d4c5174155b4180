"""A drained node of the pool keeps its idle holder, which counts for `min_nodes` and `max_nodes`.

Steps: Slurm has 4 idle nodes, and the pool has `min_nodes` = `max_nodes` = 2. The administrator drains one
    of its nodes, and a job asks for 2 nodes. No fault is needed. The control has no drain.
Promise: SLURM-8, "The pool grows with demand between min_nodes and max_nodes, and status says why if it
    cannot. A node idle for idle_timeout_s is released".
Expected: the job runs on other nodes, or `status` has a warning.
Got (0063adee): the drained node's holder stays until its time limit, the job stays queued, and nothing warns.
Cause: scheduler/batch_pool/demand.py:44 makes only usable nodes surplus, so pool.py:63 reports the drained
    one as `used`. integrations/slurm/holders.py counts it as held, and does not exclude it for new holders.
"""

from _helpers import run_slurm_reproduction, start_site
from support import Result, poll_until, require_control


def run_job(site):
    job_id = site.client.submit_job(["true"], nodes=2, walltime_s=20).id
    poll_until(lambda: site.client.get_job(job_id).state == "succeeded", 25)
    state, warnings = site.client.get_job(job_id).state, site.client.get_status().warnings
    has_pool_warning = any("pool" in warning or "holder" in warning for warning in warnings)
    return Result(state == "succeeded" or has_pool_warning, f"the job is {state}, with {warnings=}")


def check_pool():
    with start_site(4, min_nodes=2, max_nodes=2, poll_interval_s=1, idle_timeout_s=3) as site:
        site.wait_for_free_nodes(2)
        require_control(run_job(site))
        site.client.drain_nodes(site.list_node_names()[:1])
        return run_job(site)


run_slurm_reproduction(check_pool)
