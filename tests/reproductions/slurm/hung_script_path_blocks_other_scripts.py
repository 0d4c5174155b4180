"""An urgent script on a hung file system makes the bridge miss the deadline of another request's script.

Steps: one script is on a file system that hangs, such as one user's home. Then another request names a script
    on a healthy one, with a deadline of 20 s, and the pool has free nodes. It also needs /dev/fuse. The
    control has no hang.
Promises: URG-8 (every feasible request is granted), URG-12 (a short deadline waits behind no long one).
Expected: the second request is granted.
Got (0063adee): it is refused at its deadline.
Cause: integrations/slurm/commands.py:171 reads the script in the bridge's only thread, for up to 20 s,
    and does so twice. Meanwhile the bridge serves no other request and manages no holder.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from _helpers import run_slurm_reproduction, start_site, write_script
from slow_filesystem import mount_slow_filesystem
from support import Result, require_control, wait_until


def request_scripts(site, hung_path, request_id):
    site.wait_for_free_nodes(2)
    executor = ThreadPoolExecutor(1)
    executor.submit(site.request_script, hung_path, 1, 120, id=request_id)
    wait_until(lambda: any(r.id == request_id for r in site.client.list_urgent()), "the request was recorded")
    time.sleep(0.5)
    request = site.request_script(write_script("scan.sh", "true"), 1, 20)
    return Result(request.status == "granted", f"the second script is {request.status}: {request.reason}")


def check_requests():
    home_directory = Path("home").absolute()
    with (
        mount_slow_filesystem(SimpleNamespace(run_local=lambda *_: None), home_directory) as filesystem,
        start_site(4, min_nodes=4) as site,
    ):
        site.wait_for_free_nodes(4)
        path = write_script(home_directory / "first.sh", "true")
        require_control(request_scripts(site, path, "control"))
        filesystem.pause_server()
        try:
            return request_scripts(site, path, "hung")
        finally:
            filesystem.resume_server()


run_slurm_reproduction(check_requests)
