"""Starting, listing and stopping the processes of a local cluster."""

import contextlib
import logging
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Literal, Self

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from nodelease.config import load_site_config
from nodelease.local import configuration
from nodelease.local.leaders import find_leaders, read_scheduler_status
from nodelease.local.processes import (
    POLL_INTERVAL_S,
    find_status,
    is_running,
    kill_process_trees,
    read_status,
)
from nodelease.local.state_directory import MARKER_VARIABLE, Manifest, StateDirectory, delete_paths
from nodelease.local.topology import SERVICE_HOST_COUNT, Daemon, Topology, create_topology
from nodelease.protocol.errors import (
    ConflictError,
    InvalidInputError,
    NodeleaseError,
    NotFoundError,
    UnavailableError,
)

DEFAULT_NODE_COUNT = 10
DEFAULT_SLOTS = 4
DEFAULT_REPLICAS = 3
STARTUP_TIMEOUT_S = 120.0  # Without any progress.
RESTART_TIMEOUT_S = 5.0

_READINESS_INTERVAL_S = 0.1
_LOG_LINE_COUNT = 5

_logger = logging.getLogger(__name__)


class LocalProcess(Struct):
    name: str
    role: Literal["store", "scheduler", "pilot", "agent"]
    pid: int | None  # None if the daemon is not running.
    data_directory: str
    is_leader: bool
    log_file: str | None = None


class _PilotRecord(Struct):
    name: str
    incarnation: int
    pid: int


class LocalCluster:
    """A handle of the cluster in `state_directory`. Its processes outlive the handle until `stop`."""

    def __init__(self, state_directory: str | os.PathLike[str]) -> None:
        self._state = StateDirectory(Path(state_directory))
        self.state_directory = self._state.path
        self.client_config_path = self._state.client_config_path
        self.site_config_path = self._state.site_config_path

    @classmethod
    def create(
        cls,
        state_directory: str | os.PathLike[str],
        node_count: int | None = None,
        slots: int | None = None,
        replicas: int | None = None,
        timeouts: Mapping[str, object] | None = None,
        policy: Mapping[str, object] | None = None,
        report_progress: Callable[[str], object] = lambda _: None,
        external_agent_names: Sequence[str] = (),
        pool: Mapping[str, object] | None = None,
        node: Mapping[str, object] | None = None,
        gateway: Mapping[str, object] | None = None,
        container: Mapping[str, object] | None = None,
    ) -> Self:
        """Start a new cluster or resume a stopped one, and return when every node has registered.

        An omitted argument keeps its stored value. `timeouts`, `policy` and the other sections are
        merged into site.toml. A failure or an interrupt leaves no process behind. A new cluster also gets
        certificates for `external_agent_names`, whose agents the caller runs.
        """
        cluster = cls(state_directory)
        state = cluster._state
        cluster._plan_manifest(node_count, slots, replicas)  # Invalid arguments create no directory.
        try:
            state.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            with state.lock():
                if cluster._list_running_names():
                    raise ConflictError(
                        f"the local cluster in {state.path} is already running; stop it with `nodelease "
                        "local down`, or restart single processes with `nodelease local start`"
                    )
                cluster._require_stopped_original()
                manifest = cluster._plan_manifest(node_count, slots, replicas)
                stored_manifest = state.read_manifest() if manifest.is_initialized else None
                try:
                    cluster._kill_processes()
                    sections = {"timeouts": timeouts, "policy": policy, "pool": pool, "node": node}
                    sections |= {"gateway": gateway, "container": container}
                    cluster._write_files(manifest, sections, external_agent_names)
                    cluster._start_cluster(manifest, report_progress)
                except BaseException:
                    cluster._undo_start(stored_manifest)
                    raise
        except OSError as error:
            raise InvalidInputError(f"cannot start a local cluster in {state.path}: {error}") from None
        return cluster

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def read_topology(self) -> Topology:
        return self._state.read_manifest().topology

    def list_processes(
        self, *, include_exited: bool = False, marks_leaders: bool = True
    ) -> list[LocalProcess]:
        """Return the live daemons and pilots, including those that a signal has stopped.

        `marks_leaders` queries the store and the schedulers, which takes seconds while one is silent.
        """
        daemons = self.read_topology().list_daemons()
        leaders: set[str] = set()
        if marks_leaders and self._list_running_names():
            leaders = find_leaders(load_site_config(self.site_config_path), self.client_config_path)
        processes, pilots = [], []
        for daemon in daemons:
            process = self._describe_daemon(daemon)
            if process.pid is not None:
                process.is_leader = daemon.name in leaders
                if daemon.kind == "service":
                    pilots += _list_pilots(process)
            if process.pid is not None or include_exited:
                processes.append(process)
        return processes + pilots

    def start_processes(self, names: Iterable[str]) -> list[LocalProcess]:
        """Start the named daemons that are not running, at their former addresses. Return all the named.

        A daemon that exits at once is an error. A store member may still be waiting at its start gate.
        """
        daemons_by_name = {daemon.name: daemon for daemon in self.read_topology().list_daemons()}
        try:
            daemons = [daemons_by_name[name] for name in dict.fromkeys(names)]
        except KeyError as error:
            raise NotFoundError(
                f"name={error} is no store member, scheduler or agent of the cluster in {self._state.path}; "
                "see `nodelease local ps --all`"
            ) from None
        with self._state.lock():
            if not self._state.read_manifest().is_initialized:
                raise ConflictError(
                    f"the local cluster in {self._state.path} has never been ready; run `nodelease local up`"
                )
            self._require_stopped_original()
            exited = [daemon for daemon in daemons if self._find_pid(daemon.name) is None]
            self._wait_for_exit(exited)
            self._launch_daemons(exited)
        deadline_s = time.monotonic() + RESTART_TIMEOUT_S
        pending = exited
        while pending and time.monotonic() < deadline_s:
            time.sleep(POLL_INTERVAL_S)
            self._require_running(pending)
            pending = [daemon for daemon in pending if daemon.kind != "service" and not _is_listening(daemon)]
        return [self._describe_daemon(daemon) for daemon in daemons]

    def stop(self, *, delete_data: bool = False) -> int:
        """Kill every process of the cluster, and return their number once all have exited."""
        if not self._state.manifest_path.exists():
            return self._kill_processes()
        with self._state.lock():
            process_count = self._kill_processes()
            if delete_data:
                self._state.read_manifest()  # Another program's cluster.json must not permit a deletion.
                delete_paths([*self._state.entries, self._state.manifest_path])
                with contextlib.suppress(OSError):
                    self._state.path.rmdir()
        return process_count

    def _undo_start(self, stored_manifest: Manifest | None) -> None:
        """A failure is only logged, so that the caller raises the error of the start."""
        try:
            self._kill_processes()
            if stored_manifest is None:
                delete_paths(self._list_entries_without_logs())
            else:
                self._state.write_manifest(stored_manifest)
        except (OSError, NodeleaseError) as error:
            _logger.warning("cannot clean up %s after the failed start: %s", self._state.path, error)

    def _require_stopped_original(self) -> None:
        for path in filter(None, map(self._state.find_original_path, self._state.list_recorded_names())):
            raise ConflictError(
                f"state directory {self._state.path} is a copy of the running cluster in {path}, and has "
                "the same addresses; stop that one first"
            )

    def _list_entries_without_logs(self) -> list[Path]:
        return [path for path in self._state.entries if path != self._state.log_directory]

    def _require_absent_entries(self, paths: Iterable[Path]) -> None:
        if conflicts := [path.name for path in paths if os.path.lexists(path)]:
            raise InvalidInputError(
                f"state directory {self._state.path} is no local cluster, but contains {conflicts}; "
                "choose an empty directory"
            )

    def _plan_manifest(self, node_count: int | None, slots: int | None, replicas: int | None) -> Manifest:
        state = self._state
        if not state.manifest_path.exists():
            self._require_absent_entries(state.entries)
        elif (manifest := state.read_manifest()).is_initialized:
            stored = manifest.ready_topology or manifest.topology
            topology = Topology(
                subnet_address=stored.subnet_address,
                port=stored.port,
                node_count=stored.node_count if node_count is None else node_count,
                slots=stored.slots if slots is None else slots,
                replicas=stored.replicas if replicas is None else replicas,
            )
            if topology.node_count < stored.node_count or topology.replicas != stored.replicas:
                raise ConflictError(
                    f"the cluster in {state.path} has {stored.node_count} nodes and {stored.replicas} "
                    "replicas, and cannot resume with $nodes and $replicas; choose another state directory, "
                    "or delete this one with `nodelease local down --delete-data`",
                    nodes=topology.node_count,
                    replicas=topology.replicas,
                )
            return replace(manifest, topology=topology, ready_topology=stored)
        elif not state.pid_directory.exists():  # The failed first start has deleted its own entries.
            self._require_absent_entries(self._list_entries_without_logs())
        topology = create_topology(
            DEFAULT_NODE_COUNT if node_count is None else node_count,
            DEFAULT_SLOTS if slots is None else slots,
            DEFAULT_REPLICAS if replicas is None else replicas,
        )
        return Manifest(topology=topology, is_initialized=False)

    def _write_files(
        self,
        manifest: Manifest,
        sections: Mapping[str, Mapping[str, object] | None],
        external_agent_names: Sequence[str],
    ) -> None:
        state, topology = self._state, manifest.topology
        if not manifest.is_initialized:
            state.write_manifest(manifest)
            log_paths = [state.get_log_path(daemon.name) for daemon in topology.list_daemons()]
            delete_paths([*self._list_entries_without_logs(), *log_paths])
        elif not state.is_marked:
            configuration.replace_former_node_defaults(state)
        state.create_subdirectories()
        if not manifest.is_initialized:
            configuration.create_config_files(state, topology.list_daemons())
        configuration.update_site_config(state, **{name: table for name, table in sections.items() if table})
        configuration.add_node_defaults(state)
        configuration.update_client_config(state)
        if not manifest.is_initialized or topology.node_count != self.read_topology().node_count:
            configuration.create_cluster_certificates(state, topology.list_daemons(), external_agent_names)
        state.write_manifest(manifest)

    def _start_cluster(self, manifest: Manifest, report_progress: Callable[[str], object]) -> None:
        from nodelease.store.binary import find_etcd

        state, topology = self._state, manifest.topology
        daemons = topology.list_daemons()
        control_daemons = topology.list_daemons("store", "scheduler")
        is_published = not state.pending_client_config_path.exists()
        client_config_path = state.client_config_path if is_published else state.pending_client_config_path

        def check_leader() -> str | None:
            return None if read_scheduler_status(client_config_path) else "no scheduler is the leader"

        def check_agents() -> str | None:
            status = read_scheduler_status(client_config_path)
            if status is None:
                return "no scheduler is the leader"
            node_count = status.node_count - status.node_counts.get("quarantined", 0)
            if node_count < topology.node_count or status.service_host_count < SERVICE_HOST_COUNT:
                return (
                    f"{node_count} of {topology.node_count} nodes and {status.service_host_count} of "
                    f"{SERVICE_HOST_COUNT} service hosts have registered"
                )
            # A new node is `draining` until its first proof. In a resumed cluster, a notice may be running.
            if not manifest.is_initialized and (draining_count := status.node_counts.get("draining")):
                return f"{draining_count} nodes have not confirmed that they are empty"
            return None

        report_progress("locating etcd")
        find_etcd()
        agents = topology.list_daemons("node")
        early_agent_count = int(manifest.is_initialized)  # After a reboot, a scheduler waits for one agent.
        self._launch_daemons([*control_daemons, *agents[:early_agent_count]])
        self._wait_until_ready(control_daemons, check_leader, report_progress)
        self._launch_daemons([*topology.list_daemons("service"), *agents[early_agent_count:]])
        self._wait_until_ready(daemons, check_agents, report_progress)
        state.write_manifest(Manifest(topology=topology, is_initialized=True))
        client_config_path.replace(state.client_config_path)

    def _wait_until_ready(
        self,
        daemons: Sequence[Daemon],
        check: Callable[[], str | None],
        report_progress: Callable[[str], object],
    ) -> None:
        """Poll `check`, which returns the reason why the cluster is not ready, or None."""
        seen_reasons = set()
        while reason := check():
            self._require_running(daemons)
            report_progress(reason)
            if reason not in seen_reasons:
                seen_reasons.add(reason)
                deadline_s = time.monotonic() + STARTUP_TIMEOUT_S
            if time.monotonic() > deadline_s:
                raise UnavailableError(
                    f"the local cluster made no progress for {STARTUP_TIMEOUT_S:g} s: {reason}; "
                    f"see the logs in {self._state.log_directory}"
                )
            time.sleep(_READINESS_INTERVAL_S)
        self._require_running(daemons)

    def _launch_daemons(self, daemons: Sequence[Daemon]) -> None:
        if not daemons:
            return
        state = self._state
        command = [sys.executable, "-P", "-m", "nodelease.local.launcher", str(state.path)]
        with state.get_log_path("launcher").open("ab") as log_file:
            launcher = subprocess.run(
                [*command, *(daemon.name for daemon in daemons)],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, MARKER_VARIABLE: str(state.path)},
                start_new_session=True,
            )
        if launcher.returncode != 0:
            raise self._create_exit_error("launcher")

    def _require_running(self, daemons: Sequence[Daemon]) -> None:
        for daemon in daemons:
            if self._find_pid(daemon.name) is None:
                raise self._create_exit_error(daemon.name)

    def _create_exit_error(self, name: str) -> NodeleaseError:
        log_path = self._state.get_log_path(name)
        lines = log_path.read_text(errors="replace").splitlines() if log_path.exists() else []
        log_tail = "\n".join(lines[-_LOG_LINE_COUNT:])
        return NodeleaseError(f"{name} exited during its start; the end of {log_path}:\n{log_tail}")

    def _wait_for_exit(self, daemons: Sequence[Daemon]) -> None:
        """Wait until killed daemons have released their addresses and locks."""
        deadline_s = time.monotonic() + STARTUP_TIMEOUT_S
        for daemon in daemons:
            process_id = self._state.read_process_id(daemon.name)
            while process_id is not None and find_status(process_id):
                if time.monotonic() > deadline_s:
                    raise NodeleaseError(f"{daemon.name} (pid {process_id.pid}) is killed but has not exited")
                time.sleep(POLL_INTERVAL_S)

    def _kill_processes(self) -> int:
        roots = self._state.list_process_ids()
        process_count = kill_process_trees(roots, f"{MARKER_VARIABLE}={self._state.path}")
        self._state.delete_temporary_files()
        return process_count

    def _find_pid(self, name: str) -> int | None:
        process_id = self._state.read_process_id(name)
        return process_id.pid if process_id is not None and is_running(process_id) else None

    def _list_running_names(self) -> list[str]:
        return [name for name in self._state.list_recorded_names() if self._find_pid(name) is not None]

    def _describe_daemon(self, daemon: Daemon) -> LocalProcess:
        return LocalProcess(
            name=daemon.name,
            role=daemon.kind if daemon.kind == "store" or daemon.kind == "scheduler" else "agent",
            pid=self._find_pid(daemon.name),
            data_directory=str(self._state.data_directory / daemon.name),
            is_leader=False,
            log_file=str(self._state.get_log_path(daemon.name)),
        )


def _list_pilots(service_host: LocalProcess) -> list[LocalProcess]:
    directory = service_host.data_directory
    try:
        records = msgspec.json.decode(Path(directory, "pilots.json").read_bytes(), type=list[_PilotRecord])
    except FileNotFoundError:
        return []
    return [
        LocalProcess(record.name, "pilot", record.pid, directory, is_leader=False)
        for record in sorted(records, key=lambda record: (record.name, record.incarnation))
        if (status := read_status(record.pid))
        and status.parent_pid == service_host.pid
        and is_running(status.id)
    ]


def _is_listening(daemon: Daemon) -> bool:
    try:
        socket.create_connection((daemon.host, daemon.port), timeout=RESTART_TIMEOUT_S).close()
    except OSError:
        return False
    return True
