"""The state directory that successive jobs share: exclusive use, and each job's configuration."""

import contextlib
import fcntl
import os
import secrets
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from msgspec.structs import replace

from nodelease.config import Section, Timeouts, load_site_config, load_toml
from nodelease.integrations.slurm.allocation import BatchAllocation
from nodelease.integrations.slurm.lease import LEASE_S
from nodelease.local import configuration
from nodelease.local.state_directory import StateDirectory
from nodelease.local.topology import Daemon, create_topology
from nodelease.protocol.errors import ConflictError, InvalidInputError

# Of a job's lease, and of one more file for each of its agents. Each is deleted once its processes are dead.
_RUNNING_PREFIX = "running-"


class Settings(Section, frozen=True):
    """Sections of the site configuration, which validates them."""

    timeouts: dict[str, object] = {}
    policy: dict[str, object] = {}


class JobStateDirectory(StateDirectory):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self.settings_path = self.path / "settings.toml"
        self.claim_directory = self.path / "claims-v1"  # Symbolic links from 1, 2, ... to job ids.
        self.initialized_path = self.claim_directory / "initialized"  # The store may hold users' data.
        self.lease_path = self.claim_directory / f"{_RUNNING_PREFIX}{secrets.token_hex(8)}"

    @contextlib.contextmanager
    def claim(
        self, allocation: BatchAllocation, wait_for_predecessor: Callable[[float], None]
    ) -> Iterator[None]:
        """Exclude other jobs by an atomic link, because flock is local to a node on some file systems.

        A job that the batch system has ended may still run on a node that is cut off. Unless its end is
        proven, its lease is revoked, and `wait_for_predecessor` must wait for the duration that it is given.
        """
        conflicts = [path.name for path in (self.manifest_path, *self.entries) if os.path.lexists(path)]
        if conflicts and not self.claim_directory.is_dir():
            raise InvalidInputError(
                f"state directory {self.path} is not from `nodelease slurm exec`, but contains {conflicts}; "
                "choose an empty directory"
            )
        for directory in (self.path, self.claim_directory):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with (self.claim_directory / "lock").open("a") as lock_file:
            last_number, job_id = self._read_last_claim()
            if job_id not in ("", allocation.job_id) and allocation.read_job_phase(job_id) == "active":
                raise ConflictError(
                    f"state directory {self.path} is in use by job {job_id}; "
                    f"submit with --dependency=afterany:{job_id}"
                )
            self.lease_path.touch()  # Before the link, so that every later job finds it.
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                os.symlink(allocation.job_id, self.claim_directory / str(last_number + 1))
            except (BlockingIOError, FileExistsError):
                self.lease_path.unlink(missing_ok=True)
                raise ConflictError(f"state directory {self.path} is in use by another command") from None
            if (
                self._revoke_other_leases()
            ):  # If the wait is interrupted, `lease_path` makes the next job wait.
                wait_for_predecessor(self._compute_expiry_s())
            try:
                yield
            finally:
                self.lease_path.unlink(missing_ok=True)

    def is_predecessor_stopping(self, allocation: BatchAllocation) -> bool:
        """Slurm's `--dependency=singleton` does not wait for a job that is completing."""
        if not any(self.claim_directory.glob(f"{_RUNNING_PREFIX}*")):
            return False
        _, job_id = self._read_last_claim()
        return job_id not in ("", allocation.job_id) and allocation.read_job_phase(job_id) == "completing"

    def _read_last_claim(self) -> tuple[int, str]:
        """Return its number and its job's id, or 0 and "" if there is none."""
        number = max((int(name) for name in os.listdir(self.claim_directory) if name.isdecimal()), default=0)
        return number, os.readlink(self.claim_directory / str(number)) if number else ""

    def _revoke_other_leases(self) -> bool:
        """Return whether processes of another job may be running."""
        paths = set(self.claim_directory.glob(f"{_RUNNING_PREFIX}*")) - {self.lease_path}
        for path in paths:
            path.unlink(missing_ok=True)
        return bool(paths)

    def _compute_expiry_s(self) -> float:
        """Return the time from the revocation until the former job's daemons and then its tasks are dead."""
        path = self.site_config_path
        timeouts = load_site_config(path).timeouts if path.exists() else Timeouts()
        return LEASE_S + timeouts.node_lease_s + timeouts.lease_margin_s

    def write_configuration(self, node_count: int) -> list[Daemon]:
        """Write new addresses, certificates and an admin token. Return one daemon of each control role."""
        settings = load_toml(self.settings_path, Settings) if self.settings_path.exists() else Settings()
        topology = create_topology(node_count, slots=1, replicas=1)
        host = socket.gethostname()
        daemons = [
            topology.list_daemons("store")[0],  # Its clients are on this node, so it stays on loopback.
            replace(topology.list_daemons("scheduler")[0], host=host),
            replace(topology.list_daemons("service")[0], host=host),
        ]
        self.create_subdirectories()
        configuration.create_config_files(self, daemons)
        policy = settings.policy | {"allocation_start_time": time.time()}
        node = {"private_directories": ()}  # The batch script may have staged files on the nodes.
        configuration.update_site_config(self, timeouts=settings.timeouts, policy=policy, node=node)
        configuration.create_cluster_certificates(self, daemons, list(map(get_node_name, range(node_count))))
        self.pending_client_config_path.replace(self.client_config_path)
        return daemons


def get_node_name(index: int) -> str:
    """Names do not depend on hosts, so the ledger sees a later job's agents as restarts of the same nodes."""
    return f"node{index + 1:04}"
