"""A job that is submitted from /tmp or /dev/shm leaves its files on the node for later owners.

Steps: one user's job has the working directory /tmp, as after `cd /tmp` on a login node, and writes the
    relative path `scratch.dat`. Another user's job on that node then reads and writes `/tmp/scratch.dat`. The
    same follows for /dev/shm. In the control, the first job's script changes to the directory by itself.
Promise: NODE-1. Each grant has its own empty directories, so a new owner finds nothing of the former one.
Expected: the second job finds no file, and can create its own.
Got (0.4.0): it read the first user's data, and then failed with "Permission denied".
Cause: agent/containment/private_directories.py:110-112 replaces such a working directory by a mount of the
    machine's whole directory, from which nothing is deleted.
"""

import secrets
from pathlib import Path

from _helpers import ANA, BEN, run_isolated_reproduction, start_site
from support import Result, require_control, require_setup


def run_job(client, script, working_directory):
    command = ["sh", "-c", script]
    job_id = client.submit_job(command, nodes=1, walltime_s=20, working_directory=working_directory).id
    return client.wait_for_job(job_id).state, client.read_job_logs(job_id)


def check_handoffs(ana, ben, is_working_directory):
    errors = []
    for directory in ("/tmp", "/dev/shm"):
        path = Path(directory, f"scratch-{secrets.token_hex(8)}.dat")
        try:
            if is_working_directory:
                state, _ = run_job(ana, f"echo former-data > {path.name}", directory)
            else:
                state, _ = run_job(ana, f"cd {directory} && echo former-data > {path.name}", "/")
            require_setup(state == "succeeded", f"the first job has {state=}")
            state, output = run_job(ben, f"cat {path}; echo own-data > {path}", "/")
        finally:
            path.unlink(missing_ok=True)
        if (has_read := b"former-data" in output) or state != "succeeded":
            errors.append(f"{directory}: {has_read=}, {state=}")
    return Result(not errors, f"the next owner found the former one's file in {errors}")


def check_temporary_directories():
    with start_site(1, settings="[policy]\nurgent_headroom_nodes = 0\n") as site:
        ana, ben = site.create_client(ANA), site.create_client(BEN)
        require_control(check_handoffs(ana, ben, is_working_directory=False))
        return check_handoffs(ana, ben, is_working_directory=True)


run_isolated_reproduction(check_temporary_directories)
