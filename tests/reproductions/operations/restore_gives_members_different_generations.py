"""After a member was replaced, the documented restore gives the members different generations, and no quorum.

Steps: a site is restored from a backup once. Later the machine of store3 is lost, and is replaced by store4
    as docs/store.md says. Then the backup is restored again on every member. `output_directory` stays intact.
    The control run replaces no machine.
Promise: STORE-6, STORE-7, STORE-8.
Expected: the members get one generation, and form a quorum.
Got (0.4.0): each restore succeeds, but with the generations 2, 2 and 1, the last of which was used before.
    The store has no quorum, not even of the two members that agree.
Cause: store/backup.py:125-137 reads only the record that has the member's own name, and store4 has none. Its
    cluster id then differs, so store/gate.py:30 lets only one of the other two start.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_site
from support import Result, poll_until, require_control, run_reproduction

QUORUM_TIMEOUT_S = 30


def check_restore(replaces_machine):
    with create_site() as site:
        site.install_site()
        backup_path = site.create_backup()
        site.stop_daemons(site.stores)
        for name in site.stores:
            site.restore_member(name, backup_path)
        site.start_daemons(site.stores)
        site.wait_for_store()
        if replaces_machine:
            site.stop_daemons(["store3"], signal.SIGKILL)
            site.stores[2] = "store4"
            site.write_config()
            site.enrol_daemon("store4")
            site.distribute_bundles()
            site.start_daemon("store4")
            site.wait_for_store()
        site.stop_daemons(site.stores)
        generations = {name: site.restore_member(name, backup_path) for name in site.stores}
        site.start_daemons(site.stores)
        has_quorum = poll_until(lambda: site.get_store_status()["has_quorum"], QUORUM_TIMEOUT_S)
        return Result(has_quorum, f"{generations=}, {has_quorum=}, {site.get_member_states()}")


def check_generations():
    require_control(check_restore(replaces_machine=False))
    return check_restore(replaces_machine=True)


run_reproduction(check_generations)
