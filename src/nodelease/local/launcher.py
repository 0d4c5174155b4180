"""Forks the daemons of a local cluster, records their pids and exits.

Usage: python -m nodelease.local.launcher STATE_DIRECTORY NAME...

Each module is imported once, before the fork. Agents are forked first, so they lack gRPC and aiohttp.
"""

import fcntl
import gc
import importlib
import os
import signal
import sys
import traceback
from pathlib import Path
from typing import NoReturn

from nodelease.agent.main import AgentOptions, preload_modules, run_agent
from nodelease.config import SiteConfig, load_site_config
from nodelease.files import replace_synced_file
from nodelease.local.processes import read_status
from nodelease.local.state_directory import Manifest, StateDirectory
from nodelease.local.topology import Daemon
from nodelease.protocol.errors import NodeleaseError

_MODULES_BY_KIND = {  # In the order of the forks.
    "service": "nodelease.agent.service_host",
    "node": "nodelease.agent.main",
    "store": "nodelease.store.member",
    "scheduler": "nodelease.scheduler.main",
}


def fork_daemons(state: StateDirectory, names: set[str]) -> None:
    manifest = state.read_manifest()
    config = load_site_config(state.site_config_path)
    daemons = [daemon for daemon in manifest.topology.list_daemons() if daemon.name in names]
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    if any(daemon.kind == "node" for daemon in daemons):
        preload_modules()
        _write_hosts_file(state, manifest)
    for kind, module_name in _MODULES_BY_KIND.items():
        for daemon in (daemon for daemon in daemons if daemon.kind == kind):
            importlib.import_module(module_name)
            gc.freeze()  # A collection in a child would otherwise copy the shared pages.
            pid = os.fork()
            if pid == 0:
                _run_child(state, manifest, config, daemon)
            if status := read_status(pid):
                state.write_process_id(daemon.name, status.id)


def _write_hosts_file(state: StateDirectory, manifest: Manifest) -> None:
    """Write the /etc/hosts of the nodes. Containments that have mounted an earlier version keep it."""
    lines = [f"{node.host} {node.name}\n" for node in manifest.topology.list_daemons("node")]
    data = "".join(lines).encode() + Path("/etc/hosts").read_bytes()
    with state.manifest_path.open() as lock_file:  # Several launchers may run at once.
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not state.hosts_path.exists() or state.hosts_path.read_bytes() != data:
            replace_synced_file(state.hosts_path, data)
            state.hosts_path.chmod(0o644)


def _run_child(state: StateDirectory, manifest: Manifest, config: SiteConfig, daemon: Daemon) -> NoReturn:
    exit_code = 1
    try:
        _detach_process(state, daemon)
        _run_daemon(state, manifest, config, daemon)
        exit_code = 0
    except NodeleaseError as error:
        print(f"error: {error}", file=sys.stderr)
    except SystemExit as error:
        print(f"exit: {error.code}", file=sys.stderr)
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stderr.flush()
        os._exit(exit_code)


def _detach_process(state: StateDirectory, daemon: Daemon) -> None:
    # With autogroup scheduling each session gets an equal CPU share, so the nodes stay in one session.
    if daemon.kind == "node":
        os.setpgid(0, 0)
    else:
        os.setsid()
    with state.get_log_path(daemon.name).open("ab") as log_file:
        for stream in (sys.stdout, sys.stderr):
            os.dup2(log_file.fileno(), stream.fileno())
    Path("/proc/self/comm").write_text(daemon.name)


def _run_daemon(state: StateDirectory, manifest: Manifest, config: SiteConfig, daemon: Daemon) -> None:
    data_directory = state.data_directory / daemon.name
    data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    match daemon.kind:
        case "store":
            from nodelease.store.member import run_member

            run_member(config, daemon.name, data_directory, is_new_cluster=not manifest.is_initialized)
        case "scheduler":
            from nodelease.scheduler.main import run_scheduler

            run_scheduler(config, daemon.name, state.site_config_path)
        case "service":
            from nodelease.agent.service_host import run_service_host

            run_service_host(state.site_config_path, daemon.name, daemon.host, data_directory)
        case "node":
            # libuv's four threads only resolve IP addresses here, and all nodes share the machine's pids.
            os.environ["UV_THREADPOOL_SIZE"] = "1"
            tmpdir = state.create_node_tmpdir(daemon.name)
            options = AgentOptions(
                name=daemon.name,
                address=daemon.address,
                run_directory=data_directory,
                slots=manifest.topology.slots,
                shares_session=True,
                hosts_file=str(state.hosts_path),
                tmpdir_prefix=f"{tmpdir}/" if tmpdir else None,
            )
            run_agent(config, options, state.site_config_path)


if __name__ == "__main__":
    fork_daemons(StateDirectory(Path(sys.argv[1])), set(sys.argv[2:]))
