"""After an urgent script, the bridge deletes, as root, files that the script's user cannot delete.

Steps: on the shared file system, one user's project directory contains a second user's directory, with mode
    0700 and one file. The first user's urgent script moves the project directory beside itself, into
    `output_directory/scripts/KEY/`, which that user owns. The control is a script that runs `rm -rf` on it.
    The accounts exist only in this script's mount namespace.
Promise: SEC-1 and SEC-2: a user acts only under the user's own account.
Expected: the second user's file still exists.
Got (0063adee): it was deleted.
Cause: integrations/slurm/scripts.py:163 calls `shutil.rmtree` as root on a directory whose content the user
    controls. It is the mistake of access/pilot_delete_removes_foreign_files.py.
"""

import os
import shutil
from pathlib import Path

from _helpers import run_command, run_slurm_reproduction, start_site, write_script
from support import Client, Result, poll_until, require_setup

ANA, BEN = "slurm_ana", "slurm_ben"
USER_IDS = {ANA: 47101, BEN: 47102}


def add_accounts():
    for name, line in (("passwd", "{0}:x:{1}:{1}::/:/bin/sh\n"), ("group", "{0}:x:{1}:\n")):
        lines = [line.format(user, user_id) for user, user_id in USER_IDS.items()]
        Path(name).write_text(Path("/etc", name).read_text() + "".join(lines))
        run_command("mount", "--bind", name, f"/etc/{name}")


def create_user_directory(path, user, mode=0o755):
    (path := Path(path).absolute()).mkdir(mode)
    shutil.chown(path, user, user)
    return path


def create_client(site, user):
    secret, _ = site.client.create_token(user, "urgent")
    lines = [
        line for line in site.client_config_path.read_text().splitlines() if not line.startswith("token")
    ]
    (path := site.client_config_path.with_name(f"{user}.toml")).write_text(
        "\n".join([*lines, f'token = "{secret}"'])
    )
    return Client(path)


def check_deletion():
    add_accounts()
    with start_site(2, min_nodes=2, poll_interval_s=1) as site:
        home_directory = create_user_directory("home", BEN)
        project = create_user_directory(home_directory / "project", BEN)
        (path := create_user_directory(project / "private", ANA, 0o700) / "thesis.dat").touch()
        shutil.chown(path, ANA, ANA)
        descriptor, client = os.open(path, os.O_RDONLY), create_client(site, BEN)

        def run_script(command):
            site.wait_for_free_nodes(1)
            request = client.request_urgent(
                [str(write_script("scan.sh", command))],
                nodes=1,
                deadline_s=30,
                walltime_s=60,
                working_directory=str(home_directory),
                is_batch_script=True,
            )
            require_setup(request.status == "granted", f"the script is {request.status}: {request.reason}")
            client.wait_for_urgent(request.id, timeout_s=30)
            return poll_until(lambda: os.fstat(descriptor).st_nlink == 0, 8)

        require_setup(not run_script("rm -rf project"), "the control has deleted the file")
        is_deleted = run_script('mv project "$(dirname "$0")"')
        require_setup(not project.exists(), "the script has not moved the directory")
        return Result(not is_deleted, f"after the script of {BEN}, the file of {ANA} has {is_deleted=}")


run_slurm_reproduction(check_deletion)
