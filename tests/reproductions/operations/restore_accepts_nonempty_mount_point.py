"""One file in the mount point of `output_directory` makes a restore revive tokens and repeat a generation.

Steps: the operator restores a backup, and later revokes a token. The operator restores again while
    `output_directory` is not mounted. Its mount point has a file `NOT_MOUNTED`; `lost+found`, or a directory
    that release 0.4.0 has created there, does the same. In the control run the mount point is empty.
Promise: STORE-8, SEC-4, and docs/store.md ("a restore refuses an `output_directory` that is not mounted").
Expected: the restore is refused.
Got: it succeeds with the generation of the first restore, and the revoked token is valid again.
Cause: `require_shared_directory` in directory_markers.py takes any directory with an entry and no markers for
    one of release 0.4.0, also if the backup is of a later release.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Client, Result, SetupError, require_setup, run_reproduction, wait_until


def restore_without_mount(site, backup_path, file_names):
    """Return the generation, or None if the restore is refused."""
    Path("output").rename("unmounted")
    Path("output").mkdir()
    for name in file_names:
        Path("output", name).touch()
    try:
        return site.restore_member("store1", backup_path)
    except SetupError as error:
        require_setup("has exit code 2" in str(error), str(error))
        return None
    finally:
        shutil.rmtree("output")
        Path("unmounted").rename("output")


def check_restore():
    with start_site(store_count=1) as site:
        secret, token = site.client.create_token("nobody", "admin")
        config_path = site.client_config_path.with_name("leaked.toml")
        config_text = site.client_config_path.read_text().partition("token =")[0]
        config_path.write_text(f'{config_text}token = "{secret}"\n')
        site.restore_backup(backup_path := site.create_backup())
        first_generation = site.get_store_status()["generation"]
        site.client.revoke_token(token.id)
        wait_until(lambda: any(Path("output").glob(f".revoked-tokens-v1/{token.id}*")), "the record existed")
        site.stop_daemons(site.processes)
        require_setup(restore_without_mount(site, backup_path, []) is None, "the control run was not refused")
        if (generation := restore_without_mount(site, backup_path, ["NOT_MOUNTED"])) is None:
            return Result(True, "the restore is refused")
        site.start_daemons(site.stores)
        site.start_cluster()
        is_accepted = call_or_none(Client(config_path).list_tokens) is not None
        message = f"{generation=} follows {first_generation=}, and the revoked token {is_accepted=}"
        return Result(generation > first_generation and not is_accepted, message)


run_reproduction(check_restore)
