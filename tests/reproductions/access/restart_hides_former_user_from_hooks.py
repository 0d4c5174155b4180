"""After a restart of the agent, no hook ever gets the former owner, so its per-user cleanup is skipped.

Steps: a hook appends `NODELEASE_FORMER_USER` to a file. One user's job runs on the only node. The agent gets
    SIGTERM and is started again, as in a rolling restart, and another user's job then runs on the node. In
    the control, the first job is cancelled instead.
Promise: NODE-13. Between two owners, hooks run with `NODELEASE_FORMER_OWNER` and `NODELEASE_FORMER_USER`.
Expected: before the second job, a hook has run with the first user's name.
Got (0.4.0): the only hook between the two owners had empty variables.
Cause: a stopping agent runs no hook (agent/service.py, `_start_hooks`), and a starting one uses an empty
    `RunHooks()` (agent/fence.py:81), because the owner is not stored in the run directory.
"""

from pathlib import Path

from _helpers import ANA, BEN, run_isolated_reproduction, start_site
from support import Result, require_control, require_setup, wait_until


def check_handoff(site, log_path, is_restarted):
    ana, ben = site.create_client(ANA), site.create_client(BEN)
    job_id = ana.submit_job(["sleep", "60"], nodes=1, walltime_s=60).id
    wait_until(lambda: [rank.state for rank in ana.get_job(job_id).ranks] == ["running"], "the job ran")
    log_path.write_text("")
    if is_restarted:
        site.processes["node0"].terminate()
        site.processes["node0"].wait()
        site.start_daemon("node0")
    else:
        ana.cancel_job(job_id)
    job = ben.wait_for_job(ben.submit_job(["cat", str(log_path)], nodes=1, walltime_s=20).id, timeout_s=60)
    require_setup(job.state == "succeeded", f"the second job is {job.state}")
    hook_lines = ben.read_job_logs(job.id).decode().splitlines()
    return Result(f"user={ANA}" in hook_lines, f"between the two owners, the hooks have written {hook_lines}")


def check_hooks():
    log_path = Path("hooks.log").absolute()
    settings = (
        f'[[hook]]\nname = "log"\ncommand = ["sh", "-c", "echo user=$NODELEASE_FORMER_USER >> {log_path}"]\n'
    )
    with start_site(1, settings=f"{settings}[policy]\nurgent_headroom_nodes = 0\n") as site:
        require_control(check_handoff(site, log_path, is_restarted=False))
        return check_handoff(site, log_path, is_restarted=True)


run_isolated_reproduction(check_hooks)
