"""A site that is installed as docs/administration.md describes, with each daemon as a foreground process."""

import contextlib
import json
import os
import pwd
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import CLI, Client, SetupError, poll_until, require_setup, wait_until

from nodelease.config import load_site_config
from nodelease.directory_markers import list_shared_directories, write_site_id
from nodelease.linux import open_pidfd, signal_pidfd
from nodelease.protocol.errors import NodeleaseError

# All daemons share one machine, so a failover must not follow from a scheduling delay.
TIMEOUTS = {"store_election_timeout_s": 0.5, "replica_timeout_s": 1}
PORT = 17420
SOURCE_HOST = "127.0.0.1"  # The source address of every loopback connection.


def list_descendants(pid):
    pids = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child_pid in map(int, path.read_text().split()):
                pids += [child_pid, *list_descendants(child_pid)]
    return pids


def call_or_none(function, *arguments, **options):
    """Return None if the SDK call raises an error."""
    try:
        return function(*arguments, **options)
    except NodeleaseError:
        return None


class Site:
    def __init__(self, directory, node_count, slots, store_count, scheduler_count, service_count, settings):
        """`settings` has keys of site.toml. A dictionary is a table, and None removes a default key."""
        self.directory, self.slots, self.cli = directory, slots, CLI
        self.config_path = directory / "site.toml"
        self.client_config_path = directory / "site/client.toml"
        self.stores = [f"store{index + 1}" for index in range(store_count)]
        self.schedulers = [f"scheduler{index + 1}" for index in range(scheduler_count)]
        self.services = [f"service{index + 1}" for index in range(service_count)]
        self.nodes = [f"node{index + 1}" for index in range(node_count)]
        self.processes, self.client = {}, None
        self.generation = 0  # Of the latest `restore_backup`.
        self.settings = {
            "tls_directory": "tls",
            "output_directory": "output",
            "archive_directory": "archive",
            "admin_user": pwd.getpwuid(os.getuid()).pw_name,
            **settings,
            "timeouts": TIMEOUTS | settings.get("timeouts", {}),
        }
        self._subnet = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}"
        self._hosts = {}

    def get_host(self, name):
        return self._hosts.setdefault(name, f"{self._subnet}.{len(self._hosts) + 1}")

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def read_log(self, name):
        return (self.directory / f"logs/{name}.log").read_text(errors="replace")

    def run_cli(self, *arguments, check=True, timeout_s=90):
        command = [*self.cli, *map(str, arguments)]
        process = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_s
        )
        if check and process.returncode:
            raise SetupError(f"{arguments=} has exit code {process.returncode}: {process.stderr}")
        return process

    def write_config(self):
        def format_table(table):
            return "".join(
                f"{key} = {json.dumps(value)}\n" for key, value in table.items() if value is not None
            )

        tables = {key: value for key, value in self.settings.items() if isinstance(value, dict)}
        text = format_table({key: value for key, value in self.settings.items() if key not in tables})
        text += "".join(f"[{name}]\n{format_table(table)}" for name, table in tables.items())
        for kind, names, second_key in (
            ("store", self.stores, "peer_address"),
            ("scheduler", self.schedulers, "http_address"),
        ):
            for name in names:
                host = self.get_host(name)
                table = {"name": name, "address": f"{host}:{PORT}", second_key: f"{host}:{PORT + 1}"}
                text += f"[[{kind}]]\n{format_table(table)}"
        self.config_path.write_text(text)

    def enrol_daemon(self, name):
        role = "agent" if name in self.nodes else name.rstrip("0123456789")
        hosts = ("--host", self.get_host(name), "--host", SOURCE_HOST)
        paths = ("--config", self.config_path, "--site-dir", self.directory / "site")
        self.run_cli("site", "enrol", name, "--role", role, *hosts, *paths)

    def distribute_bundles(self):
        for bundle in (self.directory / "site/bundles").iterdir():
            shutil.copytree(bundle, self.directory / "tls", dirs_exist_ok=True)

    def install_site(self):
        for name in ("output", "archive", "logs", "data"):
            (self.directory / name).mkdir(exist_ok=True)
        self.write_config()
        self.run_cli("site", "init", "--config", self.config_path, "--site-dir", self.directory / "site")
        write_site_id(list_shared_directories(load_site_config(self.config_path)))
        self.settings["admin_token_sha256"] = self.config_path.read_text().split('"')[1]
        shutil.rmtree(self.directory / "site/bundles")  # Those of `site init` lack `SOURCE_HOST`.
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(self.enrol_daemon, self.stores + self.schedulers + self.services + self.nodes))
        self.distribute_bundles()
        os.environ["NODELEASE_CONFIG"] = str(self.client_config_path)
        self.client = Client(self.client_config_path)
        for name in self.stores:
            self.start_daemon(name, "--new-cluster")
        self.wait_for_store()

    def start_daemon(self, name, *options, prefix=()):
        host, data_directory = self.get_host(name), self.get_data_directory(name)
        if name.startswith("store"):
            arguments = ("store", "run", "--data-dir", data_directory)
        elif name.startswith("scheduler"):
            arguments = ("scheduler", "run")
        elif name.startswith("service"):
            arguments = ("agent", "run", "--service", "--host", host, "--run-directory", data_directory)
        else:
            arguments = ("agent", "run", "--address", f"{host}:{PORT}", "--slots", self.slots)
            arguments += ("--run-directory", data_directory)
        command = [*prefix, *self.cli, *arguments, "--config", self.config_path, "--name", name, *options]
        with open(self.directory / f"logs/{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )

    def start_daemons(self, names):
        for name in names:
            self.start_daemon(name)

    def restart_exited_members(self):
        """Do what `Restart=always` in the store's unit does."""
        self.start_daemons([name for name in self.stores if self.processes[name].poll() is not None])

    def stop_daemons(self, names, signal_number=signal.SIGTERM):
        """Signal the daemons together. As under systemd, no descendant outlives its daemon."""
        processes = [self.processes.pop(name) for name in list(names)]
        descriptors = []
        for pid in [pid for p in processes if p.poll() is None for pid in list_descendants(p.pid)]:
            with contextlib.suppress(ProcessLookupError):
                descriptors.append(open_pidfd(pid))
        for process in processes:
            process.send_signal(signal_number)
        poll_until(lambda: all(process.poll() is not None for process in processes), 15)
        for process in processes:
            process.kill()
            process.wait()
        for descriptor in descriptors:
            with contextlib.suppress(ProcessLookupError):
                signal_pidfd(descriptor, signal.SIGKILL)
            os.close(descriptor)

    def get_store_status(self):
        process = self.run_cli("--json", "store", "status", "--config", self.config_path, check=False)
        return json.loads(process.stdout)

    def get_member_states(self):
        return {member["name"]: member["state"] for member in self.get_store_status()["members"]}

    def wait_for_store(self, names=None):
        def is_ready():
            states = self.get_member_states()
            return all(states[name] in ("leader", "follower") for name in names or self.stores)

        wait_until(is_ready, "the store's members were the leader and its followers", 60)

    def wait_for_cluster(self):
        def is_ready():
            status, nodes = call_or_none(self.client.get_status), call_or_none(self.client.list_nodes) or []
            usable_count = sum(node.state in ("free", "owned", "drained") for node in nodes)
            return status and status.service_host_count >= 1 and usable_count == len(self.nodes)

        wait_until(is_ready, "every daemon had registered", 60)

    def start_cluster(self):
        self.start_daemons(self.schedulers + self.services + self.nodes)
        self.wait_for_cluster()

    def start_pilot(self, name, node_count, **options):
        self.client.start_pilot(name, node_count, **options)
        pilot = self.client.wait_for_pilot(name, node_count=node_count, timeout_s=60)
        require_setup(pilot.state == "running", f"pilot {name} is {pilot.state}: {pilot.reason}")

    def restore_member(self, name, source, generation=1, *, check=True):
        """Move the member's data directory away, restore `source`, and return the process."""
        if (data_directory := self.get_data_directory(name)).exists():
            data_directory.rename(data_directory.with_name(f"{name}-{secrets.token_hex(4)}"))
        options = ("--config", self.config_path, "--name", name, "--data-dir", data_directory)
        return self.run_cli("store", "restore", source, "--generation", generation, *options, check=check)

    def restore_backup(self, source):
        """Follow the three steps of docs/store.md. They do not stop the agents."""
        self.stop_daemons([name for name in self.processes if name not in self.nodes])
        self.generation += 1
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda name: self.restore_member(name, source, self.generation), self.stores))
        self.start_daemons(self.stores + self.schedulers + self.services)
        self.wait_for_cluster()


@contextlib.contextmanager
def create_site(node_count=0, *, slots=1, store_count=3, scheduler_count=1, service_count=1, **settings):
    """Yield a `Site` that is not installed yet, in a new working directory."""
    with tempfile.TemporaryDirectory(dir=Path.cwd()) as directory, contextlib.chdir(directory):
        site = Site(Path(directory), node_count, slots, store_count, scheduler_count, service_count, settings)
        try:
            yield site
        finally:
            site.stop_daemons(site.processes, signal.SIGKILL)
            if log_directory := os.environ.get("REPRODUCTION_LOG_DIRECTORY"):
                for path in Path("data").glob("service*/pilot-*.log"):
                    shutil.copy(path, f"logs/{path.parent.name}-{path.name}")
                shutil.copytree("logs", Path(log_directory, site.directory.name))


@contextlib.contextmanager
def start_site(*arguments, **options):
    with create_site(*arguments, **options) as site:
        site.install_site()
        site.start_cluster()
        yield site
