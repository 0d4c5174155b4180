"""The promise check on separate machines. docs/verification.md has the order of the commands.

`machine` needs root and nftables, and sets the wall clock, so run it only on machines that exist for it.
"""

import argparse
import pickle
import random
import sys
import time
from pathlib import Path

from nodelease import Client
from nodelease.local.leaders import read_scheduler_status
from nodelease.verify.waiting import start_thread, wait_until
from tests.fault_harness.machines import evidence
from tests.fault_harness.machines.clocks import serve_time
from tests.fault_harness.machines.machine import Machine, set_partition
from tests.fault_harness.machines.schedule import plan_faults
from tests.fault_harness.machines.site import LOADS, Site, SiteFiles
from tests.fault_harness.promises import checks, corruptions
from tests.fault_harness.promises.record import Fault, Record
from tests.fault_harness.promises.recording import ThreadGroup, read_final_state, read_node_histories

STARTUP_TIMEOUT_S = 600.0
RECOVERY_S = 20.0


def run_users(files, options):
    seed, first_fault_time = options.seed, 0.0
    load, hosts = LOADS[options.load], (options.host, options.heads, options.compute_hosts)
    files.create_site(Site(*hosts, options.load, seed, options.fault_duration, load.NODE_COUNT))
    site, config_path = files.install_site(), files.state.client_config_path
    print(site, flush=True)
    set_partition()
    start_thread(lambda: serve_time(site.client_host, lambda: first_fault_time))

    def is_ready():
        status = read_scheduler_status(config_path)
        return status and status.node_counts.get("free") == site.node_count and status.service_host_count

    wait_until(is_ready, STARTUP_TIMEOUT_S, "every node")
    first_fault_time = time.time() + options.fault_delay
    print(f"{first_fault_time=:.0f}", flush=True)
    record = Record(files.record_directory, has_hook=False, can_output_hang=True)
    task_users = load.start_pilots(config_path, record)
    with ThreadGroup(record, random.Random(seed)) as users:
        load.start_users(users, config_path, record, task_users)
        for planned in sorted(plan_faults(site, first_fault_time), key=lambda fault: fault.start_time):
            time.sleep(max(0, planned.start_time + 0.1 - time.time()))
            # Some users wait for faults. The checks get the machines' own logs instead.
            times = (planned.start_time, planned.start_time, planned.end_time)
            record.faults.append(Fault(planned.target, planned.kind, [], *times))
        time.sleep(max(0, first_fault_time + site.fault_duration_s + RECOVERY_S - time.time()))
    with Client(config_path) as client:
        read_final_state(client, record, task_users)
    (record.directory / "users.pickle").write_bytes(pickle.dumps(record))
    print("the users have finished", flush=True)


def check_record(files, options):
    site, record = files.install_site(), pickle.loads((files.record_directory / "users.pickle").read_bytes())
    load = LOADS[site.load]
    evidence.merge_evidence(files, site, record)
    with Client(files.state.client_config_path) as client:
        read_node_histories(client, record)
    (record_path := record.directory / "record.pickle").write_bytes(pickle.dumps(record))
    print(load.count_coverage(record, files.state.archive_directory))
    print(f"power losses: {sum(fault.kind == 'power_loss' for fault in record.faults)}")
    failed_names = checks.report_violations(record, load.CHECKS)
    # `test_promises.py` corrupts its record for the other checks.
    own_checks = {name: check for name, check in load.CHECKS.items() if name not in checks.CHECKS}
    undetected = corruptions.list_undetected(record_path, own_checks)
    print(f"failed checks: {failed_names}; undetected corruptions: {undetected}")
    sys.exit(bool(failed_names or undetected))


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this machine's IPv4 address")
    parser.add_argument("--shared-directory", type=Path, required=True, help="on a shared file system")
    parser.add_argument(
        "--local-directory", type=Path, required=True, help="for evidence; the same path everywhere"
    )
    commands = parser.add_subparsers(required=True)
    users = commands.add_parser("users", help="create the site, and record what its users send and get back")
    users.add_argument("--heads", nargs=3, required=True)
    users.add_argument("--compute-hosts", nargs="+", required=True)
    users.add_argument("--load", choices=LOADS, default="mixed")
    users.add_argument("--seed", type=int, default=random.randrange(2**32))
    users.add_argument("--fault-delay", type=float, default=20, metavar="SECONDS")
    users.add_argument("--fault-duration", type=float, default=300, metavar="SECONDS")
    users.set_defaults(run=run_users)
    machine = commands.add_parser("machine", help="run this machine's daemons and faults")
    machine.add_argument("--data-directory", type=Path, required=True, help="for the daemons' disks")
    machine.set_defaults(
        run=lambda files, options: Machine(files, options.host, options.data_directory).run()
    )
    publish = commands.add_parser("publish", help="copy this machine's evidence to the shared directory")
    publish.set_defaults(run=lambda files, options: evidence.publish_evidence(files, options.host))
    commands.add_parser("check", help="check the record against each promise").set_defaults(run=check_record)
    return parser.parse_args()


if __name__ == "__main__":
    options = parse_options()
    options.run(SiteFiles(options.shared_directory, options.local_directory), options)
