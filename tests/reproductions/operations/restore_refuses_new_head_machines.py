"""A backup cannot be restored on head machines with new names: the mounted directories are "not mounted".

Steps: a site with archived events loses its head machine. The operator writes the new store member and
    scheduler into site.toml, enrols them and restores a backup, and then follows the error's advice to pass
    `--generation`. Both shared directories are intact. The control run keeps the scheduler's name.
Promise: STORE-6 (each recovery procedure works as written), STORE-7 (a backup restores the cluster).
Expected: the restore succeeds.
Got: exit code 2 with the advice to mount `output_directory`, and with `--generation` the same about
    `archive_directory`. With three schedulers, two new names suffice.
Cause: `_require_generation_records` and `_restore_archive` in store/backup.py require the markers of most
    schedulers of the present configuration, and the procedure starts those only after the restore.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, run_reproduction, wait_until


def check_restore(scheduler_name):
    with start_site(1, store_count=1, policy={"history_event_count": 10}) as site:
        for _ in range(15):
            site.client.drain_nodes(site.nodes)
            site.client.resume_nodes(site.nodes)
        wait_until(lambda: list(Path("archive").glob("events/[0-9]*")), "events were archived")
        backup_path = site.create_backup()
        site.stop_daemons(site.stores + site.schedulers + site.services)
        site.stores, site.schedulers = ["store2"], [scheduler_name]
        site.write_config()
        for name in site.stores + site.schedulers:
            site.enrol_daemon(name)
        site.distribute_bundles()
        command = ("--json", "store", "restore", backup_path, "--config", site.config_path)
        command += ("--name", "store2", "--data-dir", site.get_data_directory("store2"))
        process = site.run_cli(*command, check=False)
        message = f"the restore has exit code {process.returncode}: {process.stdout}"
        if process.returncode:
            message += f"; with --generation: {site.run_cli(*command, '--generation', 5, check=False).stdout}"
        return Result(process.returncode == 0, message.replace(f"{site.directory}/", ""))


def check_new_names():
    require_control(check_restore("scheduler1"))
    return check_restore("scheduler2")


run_reproduction(check_new_names)
