"""A real etcd cluster on loopback, started through the `nodelease store` commands."""

import shutil
import signal
import socket
import subprocess
import sys
from functools import partial
from pathlib import Path

from nodelease.certificates import create_certificates
from nodelease.config import load_site_config
from nodelease.directory_markers import write_site_id
from nodelease.store.client import StoreClient
from nodelease.store.process import create_etcd_command, find_member
from nodelease.transport.tls import Identity
from tests.waiting import poll_until

WAIT_TIMEOUT_S = 90


wait_until = partial(poll_until, timeout_s=WAIT_TIMEOUT_S, interval_s=0.05)


class StoreCluster:
    def __init__(self, directory: Path, member_count=3, quota_mb=256):
        self.directory = directory
        self.config_path = directory / "site.toml"
        self.processes = {}
        self._quota_mb = quota_mb
        self._reservations = []
        names = ["a", "b", "c", "d"]
        create_certificates(directory / "tls", {Identity("store", name): ["127.0.0.1"] for name in names})
        self._addresses = {name: (self._reserve_address(), self._reserve_address()) for name in names}
        self.write_config(names[:member_count])
        (directory / "output").mkdir(exist_ok=True)
        write_site_id([directory / "output"])

    def _reserve_address(self):
        """Keep a port from other tests. With SO_REUSEADDR, a member can still listen on it."""
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        self._reservations.append(reservation)
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    def write_config(self, names):
        lines = [
            'tls_directory = "tls"',
            'output_directory = "output"',
            f"store_quota_mb = {self._quota_mb}",
            "timeouts = {store_election_timeout_s = 0.5}",  # As in a local cluster, on one machine.
            'scheduler = [{name = "unused", address = "127.0.0.1:0", http_address = "127.0.0.1:0"}]',
        ]
        for name in names:
            address, peer_address = self._addresses[name]
            lines += ["[[store]]", f"{name=}", f"{address=}", f"{peer_address=}"]
        self.config_path.write_text("\n".join(lines))
        self.config = load_site_config(self.config_path)
        self.names = names

    def create_client(self, *names):
        return StoreClient(self.config, "a", [find_member(self.config, name) for name in names])

    def get_member_options(self, name):
        return ["--config", self.config_path, "--name", name, "--data-dir", self.directory / name]

    def run_command(self, *arguments):
        command = [sys.executable, "-m", "nodelease", "store", *arguments, "--json"]
        return subprocess.run(command, capture_output=True, text=True, timeout=WAIT_TIMEOUT_S)

    def start_members(self, *names, is_new_cluster=False):
        for name in names:
            options = self.get_member_options(name) + ["--new-cluster"] * is_new_cluster
            self._spawn_process(name, [sys.executable, "-m", "nodelease", "store", "run", *options])

    def start_without_gate(self, name):
        member = find_member(self.config, name)
        self._spawn_process(name, create_etcd_command(self.config, member, self.directory / name))

    def _spawn_process(self, name, command):
        with (self.directory / f"{name}.log").open("ab") as log_file:
            # With autogroup scheduling, each session gets the CPU share of one local cluster's daemon.
            self.processes[name] = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, start_new_session=True
            )

    def kill_members(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def pause_members(self, *names):
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)

    def resume_members(self, *names):
        for name in names:
            self.processes[name].send_signal(signal.SIGCONT)

    def save_disk(self, name):
        shutil.copytree(self.directory / name, self.directory / f"{name}-saved")

    def erase_disk(self, name):
        shutil.rmtree(self.directory / name)

    def revert_disk(self, name):
        self.erase_disk(name)
        (self.directory / f"{name}-saved").rename(self.directory / name)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def is_etcd(self, name):
        """Return whether the member's own pid has become etcd."""
        assert self.processes[name].poll() is None, self.read_log(name)
        return Path(f"/proc/{self.processes[name].pid}/comm").read_text().strip() == "etcd"

    async def wait_for_log(self, name, text):
        async def contains_text():
            return text in self.read_log(name)

        await wait_until(contains_text)

    async def wait_for_members(self, *names):
        """Wait until each member is etcd and follows one leader among them. Return that leader's name."""
        names = names or self.names
        async with self.create_client(*names) as client:

            async def find_leader():
                if not all(self.is_etcd(name) for name in names):
                    return None
                statuses = [await channel.get_status() for channel in client.channels]
                if not all(statuses) or len({status.leader for status in statuses}) != 1:
                    return None
                member_ids = [status.header.member_id for status in statuses]
                return dict(zip(member_ids, names, strict=True)).get(statuses[0].leader)

            return await wait_until(find_leader)

    def close(self):
        self.kill_members(*self.processes)
        for reservation in self._reservations:
            reservation.close()
        for name in self.names:  # Each write-ahead log preallocates 128 MB.
            shutil.rmtree(self.directory / name, ignore_errors=True)
