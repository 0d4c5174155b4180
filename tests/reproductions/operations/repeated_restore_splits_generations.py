"""If a restore has failed on one member, each repeat of the procedure gives the members two generations.

Steps: the operator runs `store restore` on the three members in turn. It fails on the first, whose data
    directory was not moved away. The operator repeats steps 1 to 3 of docs/store.md on every member, and
    does so again when the store does not start. In the control run the first restore fails on no member.
Promise: STORE-6 (the restore of a backup works as written), STORE-7.
Expected: a complete run of the procedure gives all members one generation, and the store starts.
Got: every command succeeds, but the generations are [1, 2, 2] and then [2, 3, 3].
Cause: `_select_generation` in store/backup.py lets the first member join the abandoned restore, which lacks
    it, and the second member then begins the next one, which again lacks the first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_site
from support import Result, poll_until, require_control, require_setup, run_reproduction


def check_repeats(has_failed_member):
    with create_site() as site:
        site.install_site()
        backup_path = site.create_backup()
        site.stop_daemons(site.stores)
        for name in site.stores:
            if has_failed_member and name == "store1":
                options = ("--config", site.config_path, "--data-dir", site.get_data_directory(name))
                process = site.run_cli("store", "restore", backup_path, "--name", name, *options, check=False)
                require_setup(process.returncode, "the restore into a used data directory has succeeded")
            else:
                site.restore_member(name, backup_path)

        def is_ready():
            site.restart_exited_members()
            return set(site.get_member_states().values()) == {"leader", "follower"}

        outcomes = []
        for _ in range(2):
            generations = [site.restore_member(name, backup_path) for name in site.stores]
            site.start_daemons(site.stores)
            if poll_until(is_ready, 15):
                return Result(True, f"the store has started with {generations=}")
            outcomes.append(f"{generations=} and the states {list(site.get_member_states().values())}")
            site.stop_daemons(site.stores)
        return Result(False, f"two complete restores have ended with {'; then '.join(outcomes)}")


def check_restore():
    require_control(check_repeats(has_failed_member=False))
    return check_repeats(has_failed_member=True)


run_reproduction(check_restore)
