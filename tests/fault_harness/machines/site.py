"""The daemons of each machine, and the files that all machines read."""

import shutil
import sys
from pathlib import Path

import msgspec

from nodelease.directory_markers import write_site_id
from nodelease.local import configuration
from nodelease.local.state_directory import StateDirectory
from nodelease.local.topology import Daemon
from tests.fault_harness.promises import contended_load, mixed_load

LOADS = {"mixed": mixed_load, "contended": contended_load}
SLOTS = 2
STORE_PORT, SCHEDULER_PORT, CLOCK_PORT, FIRST_AGENT_PORT = 7000, 7010, 7020, 7100


class Site(msgspec.Struct, frozen=True):
    client_host: str  # It runs the users, and its wall clock is the reference.
    head_hosts: list[str]
    compute_hosts: list[str]
    load: str
    seed: int
    fault_duration_s: float
    node_count: int

    def list_daemons(self, host=None):
        daemons = [
            Daemon(f"{kind}{number}", kind, head_host, port)
            for kind, port in (("store", STORE_PORT), ("scheduler", SCHEDULER_PORT), ("service", 0))
            for number, head_host in enumerate(self.head_hosts, 1)
        ]
        for index in range(self.node_count):
            compute_host = self.compute_hosts[index % len(self.compute_hosts)]
            daemons.append(Daemon(f"node{index + 1:04}", "node", compute_host, FIRST_AGENT_PORT + index))
        return [daemon for daemon in daemons if host in (None, daemon.host)]


class SiteFiles:
    """`local_directory` has the same path on every machine, and must not lose writes in a power loss."""

    def __init__(self, shared_directory, local_directory):
        self.shared_directory = shared_directory
        self.state = StateDirectory(local_directory / "site")
        self.record_directory = local_directory / "record"
        self.log_directory = local_directory / "logs"

    def create_site(self, site, policy=None):
        state, daemons = self.state, site.list_daemons()
        state.path.mkdir(parents=True)
        configuration.create_config_files(state, daemons)
        state.pending_client_config_path.rename(state.client_config_path)
        configuration.update_site_config(state, policy=policy or LOADS[site.load].POLICY)
        configuration.create_cluster_certificates(state, daemons)
        (state.path / "site.json").write_bytes(msgspec.json.encode(site))
        for path in (state.output_directory, state.archive_directory):
            (self.shared_directory / path.name).mkdir(parents=True)
            path.symlink_to(self.shared_directory / path.name)
        write_site_id([state.output_directory, state.archive_directory])
        (self.shared_directory / "work").mkdir()
        shutil.copytree(state.path, self.shared_directory / "site", symlinks=True)

    def install_site(self):
        """Return the site, after the first call on a machine has copied it from `shared_directory`."""
        if not self.state.path.exists():
            shutil.copytree(self.shared_directory / "site", self.state.path, symlinks=True)
        if not self.record_directory.exists():
            (self.record_directory / "nodes").mkdir(parents=True)
            (self.record_directory / "shared").symlink_to(self.shared_directory / "work")
            self.log_directory.mkdir()
        return msgspec.json.decode((self.state.path / "site.json").read_bytes(), type=Site)

    def create_command(self, daemon, data_directory: Path):
        """Return the command of docs that runs `daemon` in the foreground."""
        directory = data_directory / daemon.name
        agent_options = ["agent", "run", "--run-directory", directory]
        options = {
            "store": ["store", "run", "--data-dir", directory, *["--new-cluster"] * (not directory.exists())],
            "scheduler": ["scheduler", "run"],
            "service": [*agent_options, "--service", "--host", daemon.host],
            "node": [*agent_options, "--address", daemon.address, "--slots", SLOTS],
        }[daemon.kind]
        options += ["--name", daemon.name, "--config", self.state.site_config_path]
        return [sys.executable, "-m", "nodelease", *map(str, options)]
