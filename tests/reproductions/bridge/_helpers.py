"""A site with guaranteed holders on the private Slurm of `../slurm/_helpers.py`, and the manual's slurm.conf.

`start_accounting` also needs Debian's slurmdbd, slurm-wlm-mysql-plugin and mariadb-server.
"""

import contextlib
import importlib.util
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Client, require_setup, run_cli, wait_until

_spec = importlib.util.spec_from_file_location(
    "slurm_helpers", Path(__file__).resolve().parents[1] / "slurm" / "_helpers.py"
)
slurm_helpers = importlib.util.module_from_spec(_spec)
_spec.loader.exec_module(slurm_helpers)
read_job, read_lines = slurm_helpers.read_job, slurm_helpers.read_lines
run_command, write_script = slurm_helpers.run_command, slurm_helpers.write_script
run_slurm_reproduction = slurm_helpers.run_slurm_reproduction

PARTITION_LINES = tuple(line for line in slurm_helpers.DOCUMENTED_LINES if line.startswith("PartitionName="))
REFUSED_EXIT_CODE = 3
BRIDGE_START_S = 5  # The bridge reads Slurm's configuration, jobs and nodes first.
DATABASE_PORT, ACCOUNTING_PORT = 7098, 7099


def replace_partitions(*lines):
    """Return the manual's partitions, in which each of `lines` replaces the one with its name or is added."""
    return list({line.split()[0]: line for line in (*PARTITION_LINES, *lines)}.values())


def list_jobs(*options):
    """Return a dictionary for each job or array element that `squeue OPTIONS` selects."""
    keys = ("id", "name", "partition", "state", "nodes", "reason")
    output = run_command("squeue", "--noheader", "--array", "--format=%i|%j|%P|%T|%N|%r", *options)
    return [dict(zip(keys, line.split("|"), strict=False)) for line in output.splitlines()]


def list_job_nodes(partition):
    """Return the node list of each running job of `partition`."""
    return sorted(job["nodes"] for job in list_jobs("--states=RUNNING", f"--partition={partition}"))


def list_waiting_reasons():
    return [job["reason"] for job in list_jobs("--states=PENDING", "--partition=urgent")]


def submit_batch_jobs(job_count, *options):
    """Submit exclusive one-node jobs that run for their whole time limit of 10 hours."""
    options = (f"--array=1-{job_count}", "--exclusive", "--time=600", "--output=/dev/null", *options)
    return run_command("sbatch", "--parsable", *options, "--wrap=exec sleep 36000")


def create_reservation(name, node_count, start="now", user="root", duration="2h"):
    """Return None if the reservation is accepted, and otherwise the reason for its refusal."""
    options = ("--user", user, "--nodes", node_count, "--start", start, "--duration", duration)
    process = run_cli("reservation", "create", name, *options, timeout_s=170)
    require_setup(process.returncode in (0, REFUSED_EXIT_CODE), f"reservation create: {process.stderr}")
    return " ".join(process.stderr.split()) if process.returncode else None


def format_start_time(delay_s):
    return time.strftime("%Y-%m-%dT%H:%M:%S+00:00", time.gmtime(time.time() + delay_s))


class Site(slurm_helpers.Site):
    def list_doctor_errors(self):
        findings = json.loads(run_cli("--json", "doctor", "--config", self.config_path).stdout)
        return [f["detail"] for f in findings if (f["check"], f["status"]) == ("slurm", "error")]

    def count_missing_nodes(self):
        return sum(reservation.missing_node_count for reservation in self.client.list_reservations())

    def list_warnings(self):
        return self.client.get_status().warnings

    def request_command(self, node_count, deadline_s, argv=("true",), walltime_s=60, **options):
        terms = {"nodes": node_count, "deadline_s": deadline_s, "walltime_s": walltime_s}
        return self.client.request_urgent(list(argv), **terms, **options)

    def signal_process(self, name, signal_number):
        self.slurm.processes[name].send_signal(signal_number)

    def wait_for_scheduler(self):
        wait_until(lambda: run_cli("status").returncode == 0, "the scheduler answered", 60)


def start_accounting(slurm, config_lines, commands):
    """Restart slurmctld with a slurmdbd and `config_lines`, after `sacctmgr` has run each of `commands`."""
    programs = {
        name: shutil.which(name) for name in ("slurmdbd", "mariadbd", "mariadb-install-db", "slurmctld")
    }
    require_setup(all(programs.values()), f"a program is not installed: {programs}")
    directory, prefixes = slurm.directory, {name: Path(path).parents[1] for name, path in programs.items()}
    options = ["--no-defaults", f"--basedir={prefixes['mariadbd']}", f"--datadir={directory}/database"]
    options += ["--user=root", "--innodb-flush-log-at-trx-commit=0", f"--tmpdir={directory}"]
    run_command("mariadb-install-db", *options)
    options += [f"--socket={directory}/db.sock", f"--port={DATABASE_PORT}", "--bind-address=127.0.0.1"]
    slurm.start_process("mariadbd", "mariadbd", *options, "--skip-grant-tables")
    wait_until((directory / "db.sock").exists, "mariadbd listened")
    plugin_paths = [
        path for name in ("slurmctld", "slurmdbd") for path in prefixes[name].glob("lib/*/slurm-wlm")
    ]
    lines = [
        f"PluginDir={':'.join(map(str, plugin_paths))}",
        "DbdHost=localhost",
        f"DbdPort={ACCOUNTING_PORT}",
    ]
    lines += [
        f"PidFile={directory}/slurmdbd.pid",
        "SlurmUser=root",
        f"AuthInfo=socket={directory}/munge.sock",
    ]
    lines += ["StorageType=accounting_storage/mysql", "StorageHost=127.0.0.1", f"StoragePort={DATABASE_PORT}"]
    (directory / "slurmdbd.conf").touch(0o600)
    (directory / "slurmdbd.conf").write_text("\n".join([*lines, "StorageUser=root", ""]))
    slurm.start_process("slurmdbd", "slurmdbd", "-D")
    slurm.stop_process("slurmctld", signal.SIGTERM)
    lines = [
        *config_lines,
        "AccountingStorageType=accounting_storage/slurmdbd",
        "AccountingStorageHost=localhost",
    ]
    lines += [f"AccountingStoragePort={ACCOUNTING_PORT}", f"AccountingStoragePass={directory}/munge.sock"]
    lines += ["AccountingStorageEnforce=qos,limits"]
    keys, config_path = {line.partition("=")[0] for line in lines}, directory / "slurm.conf"
    kept_lines = [line for line in read_lines(config_path) if line.partition("=")[0] not in keys]
    config_path.write_text("\n".join([*kept_lines, *lines, ""]))
    ping_argv = ["sacctmgr", "list", "cluster"]
    wait_until(
        lambda: subprocess.run(ping_argv, capture_output=True).returncode == 0, "slurmdbd answered", 60
    )
    for path in (directory / "state").iterdir():
        path.unlink()
    for command in ("add cluster site", *commands):
        run_command("sacctmgr", "--immediate", *command.split())
    slurm.start_controller()
    wait_until(lambda: set(slurm.get_node_states().values()) == {"idle"}, "all nodes were idle", 60)


@contextlib.contextmanager
def start_site(node_count, config_lines=(), policy=None, prepare_slurm=None, **pool):
    """Run Slurm, the control plane and the bridge. `pool` sets keys of [pool]; `prepare_slurm` gets Slurm."""
    pool = {"partition": "pool", "urgent_partition": "urgent", "max_nodes": node_count, **pool}
    with slurm_helpers.start_slurm(node_count, config_lines) as slurm:
        if prepare_slurm:
            prepare_slurm(slurm)
        site = Site(slurm)
        lines = ['tls_directory = "tls"', 'archive_directory = "archive"', 'output_directory = "output"']
        lines += ['admin_user = "root"', "[[store]]", 'name = "store1"', 'address = "127.0.0.1:2379"']
        lines += ['peer_address = "127.0.0.1:2380"', "[[scheduler]]", 'name = "scheduler1"']
        lines += ['address = "127.0.0.1:7420"', 'http_address = "127.0.0.1:7421"']
        for table_name, table in (("pool", pool), ("policy", policy or {})):
            lines += [f"[{table_name}]", *(f"{key} = {json.dumps(value)}" for key, value in table.items())]
        site.config_path.write_text("\n".join([*lines, ""]))
        Path("output").mkdir(mode=0o755)
        Path("archive").mkdir(mode=0o700)
        run_cli("site", "init", "--config", site.config_path, "--site-dir", "site", check=True)
        run_cli("site", "mark-directories", "--config", site.config_path, check=True)
        run_cli(
            "site", "enrol", "head", "--role", "service", "--host", "127.0.0.1", "--site-dir=site", check=True
        )
        run_cli("site", "enrol", f"n[1-{node_count}]", "--site-dir", "site", check=True)
        for bundle in Path("site/bundles").iterdir():
            shutil.copytree(bundle, "tls", dirs_exist_ok=True)
        os.environ["NODELEASE_CONFIG"] = str(site.client_config_path)
        site.start_daemon("store", "store", "run", "--name", "store1", "--data-dir", "store", "--new-cluster")
        site.start_scheduler()
        run_directory = Path("service").absolute()
        site.start_daemon(
            "service", "agent", "run", "--service", "--name=head", "--run-directory", run_directory
        )
        site.wait_for_scheduler()
        site.client = Client(site.client_config_path)
        site.start_bridge()
        time.sleep(BRIDGE_START_S)
        yield site
