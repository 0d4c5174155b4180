"""A hung `output_directory` stalls the bridge. It also needs /dev/fuse.

Steps: an urgent script runs, and every call in `output_directory/scripts/` then hangs. A job needs a new
    holder, and another script is requested. Afterwards the first script ends. The control has no hang.
Promises: SLURM-8 (the pool grows with demand) and TASK-14 (a hung `output_directory` delays no start).
Expected: the job runs during the hang, the second request is answered, and the first script succeeds.
Got: the bridge makes no further call to Slurm.
Cause: each listing of jobs reads the scripts' states in the bridge's only thread.
"""

import time
from pathlib import Path
from types import SimpleNamespace

from _helpers import run_slurm_reproduction, start_site, write_script
from slow_filesystem import mount_slow_filesystem
from support import Result, require_control, require_setup

from nodelease import WaitTimeoutError


def run_job(*, is_hung):
    output_directory = Path(f"shared-{is_hung}").absolute()
    output_directory.mkdir(mode=0o755)
    cluster = SimpleNamespace(run_local=lambda *_: None)
    with (
        mount_slow_filesystem(cluster, output_directory / "scripts") as filesystem,
        start_site(3, output_directory=output_directory, min_nodes=1) as site,
    ):
        site.wait_for_free_nodes(1)
        first = site.request_script(write_script("first.sh", "until [ -e end ]; do sleep 0.1; done"), 1, 30)
        require_setup(first.status == "granted", f"the first script is {first.status}: {first.reason}")
        if is_hung:
            filesystem.pause_server()
        try:
            time.sleep(6)  # The bridge's next listing.
            job = site.client.submit_job(["true"], nodes=2, walltime_s=60)
            job = site.client.wait_for_job(job.id, timeout_s=40)
            second = site.request_script(write_script("second.sh"), 1, 40)
        except WaitTimeoutError as error:
            return Result(False, f"a job that needs a new holder has not run: {error}")
        finally:
            filesystem.resume_server()
        Path("end").touch()
        state = site.client.wait_for_urgent(first.id, timeout_s=60).state
        return Result(
            (job.state, state, second.status)
            == ("succeeded", "succeeded", "refused" if is_hung else "granted"),
            f"{job.state=}, the first script is {state}, the second {second.status}: {second.reason}",
        )


def check_bridge():
    require_control(run_job(is_hung=False))
    return run_job(is_hung=True)


run_slurm_reproduction(check_bridge)
