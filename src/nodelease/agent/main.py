"""The entry point of a node agent."""

import asyncio
import contextlib
import gc
import importlib
import logging
import os
import pwd
import signal
import sys
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from nodelease import linux
from nodelease.agent.containment.cgroups import CgroupTree, create_cgroup_tree, has_unified_hierarchy
from nodelease.agent.containment.private_directories import DirectoryStorage
from nodelease.agent.containment.private_paths import PrivatePaths
from nodelease.agent.containment.settings import (
    ContainmentSettings,
    NamespaceSettings,
    TeardownSettings,
    VirtualHost,
)
from nodelease.agent.process_tags import compute_daemon_tag
from nodelease.agent.runs.launcher import LaunchListeners
from nodelease.agent.service import AgentService
from nodelease.agent.site.former_owner import FormerOwnerFile, SharedFormerOwnerFile
from nodelease.agent.site.gpus import select_device_variables, select_gpu_devices
from nodelease.agent.site.holder_exit import HOLDER_DIRECTORY_NAME, HolderExit, HolderOptions
from nodelease.agent.site.logins import LoginGuard
from nodelease.agent.site.sentinel import Sentinel, run_with_sentinel
from nodelease.agent.site.shared_paths import list_real_paths, relay_log, require_writable_directory
from nodelease.agent.spool import Spool
from nodelease.agent.succession import kill_predecessor_processes, lock_run_directory
from nodelease.config import SiteConfig
from nodelease.daemon import run_daemon
from nodelease.directory_markers import expect_site_id
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.identifiers import split_address, validate_name
from nodelease.protocol.limits import validate_labels
from nodelease.protocol.node import NodeDescription
from nodelease.protocol.version import FEATURE_LEVEL, VERSION
from nodelease.transport.connection import Handler
from nodelease.transport.endpoints import start_listener
from nodelease.transport.reloading import RELOADER
from nodelease.transport.tls import Identity, create_context

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class AgentOptions:
    name: str
    address: str  # "host:port" to listen on for pilots; port 0 selects a free port.
    run_directory: Path  # On a local disk.
    slots: int
    memory_mb: int = 0  # 0: memory is not accounted.
    gpus: int = 0
    labels: dict[str, str] = field(default_factory=dict)
    advertised_address: str | None = None  # Where pilots connect, if that is not `address`.
    is_in_batch_job: bool = False  # A batch system may signal the tasks; see sentinel.py.
    job_state_command: tuple[str, ...] = ()  # Asks that batch system, and prints "running" or "ending".
    holder: HolderOptions | None = None
    # Keeps commands in the agent's session, so that autogroup scheduling gives many nodes on one machine one
    # CPU share and the store is not starved. Off by default, because commands then compete with the agent
    # and reach its terminal. The local cluster turns it on; see journal/handoff-latency.md.
    shares_session: bool = False
    hosts_file: str | None = None  # With it, commands have the host name `name`, and this /etc/hosts.
    tmpdir_prefix: str | None = None  # Of each grant's TMPDIR if no directory is private. Default: in /tmp.
    # Ends every process of an owner's account with its grant; see logins.py. It is off by default because
    # on a shared machine it would end that user's other work. The supplied systemd unit turns it on.
    is_dedicated: bool = False
    # Enforces tasks' memory and cores; see journal/cgroups.md. It is off by default because the agent must
    # own its cgroup, as in the supplied systemd unit, which turns it on.
    uses_cgroups: bool = False

    def __post_init__(self) -> None:
        validate_name("name", self.name)
        validate_labels(self.labels)
        split_address(self.address)
        if split_address(self.advertised_address or self.address)[0] in ("0.0.0.0", "::"):
            raise InvalidInputError(
                f"pilots cannot connect to address={self.advertised_address or self.address!r}; "
                "set advertised_address to this node's HOST:PORT"
            )
        if self.is_dedicated and (os.geteuid() != 0 or self.is_in_batch_job):
            raise InvalidInputError(
                "--dedicated needs a root agent that is in no batch job; pass --no-dedicated instead"
            )
        if self.uses_cgroups and self.is_in_batch_job:
            raise InvalidInputError(
                "--cgroups conflicts with --in-batch-job: the batch system owns the cgroup"
            )
        for parameter, minimum in (("slots", 1), ("memory_mb", 0), ("gpus", 0)):
            if (value := getattr(self, parameter)) < minimum:
                raise InvalidInputError(f"{parameter}={value} is less than {minimum}")


def preload_modules() -> None:
    """Load what an agent would load on first use, so that agents forked from this process share it."""
    for module_name in ("encodings.idna", "concurrent.futures.thread"):
        importlib.import_module(module_name)
    with contextlib.suppress(KeyError):
        pwd.getpwuid(os.geteuid())


def run_agent(config: SiteConfig, options: AgentOptions, config_path: Path | None = None) -> int:
    """Serve the node until SIGTERM, SIGINT or `HolderExit`, kill its processes, and return an exit code.

    With `config_path`, SIGHUP reloads that file.
    """
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # An inherited SIG_IGN would let children's pids be reused.
    gc.freeze()  # A full collection would copy the modules' pages, which the keeper and the supervisor share.
    linux.limit_malloc_arenas()
    if config_path is not None:
        expect_site_id(config, config_path)
    require_writable_directory(config.output_directory)

    def serve_node(sentinel: Sentinel | None) -> None:
        # Commands and hooks inherit the agent's descriptor limit.
        run_daemon(lambda: _serve_node(config, options, sentinel, config_path), raises_descriptor_limit=False)

    if options.is_in_batch_job:
        with relay_log():
            return run_with_sentinel(serve_node, options.job_state_command)
    serve_node(None)
    return 0


def _create_namespace_settings(
    config: SiteConfig, options: AgentOptions, daemon_tag: int
) -> NamespaceSettings:
    host = None if options.hosts_file is None else VirtualHost(options.name, options.hosts_file)
    storage = DirectoryStorage.create(
        config.node.private_directories,
        options.run_directory,
        daemon_tag,
        uses_run_directory=host is not None,
        unmounted_prefix=options.tmpdir_prefix,
    )
    own_paths = [config.output_directory, str(options.run_directory), sys.prefix, sys.base_prefix, __file__]
    paths = [*config.node.shared_paths, *own_paths, *os.get_exec_path()]
    return NamespaceSettings(
        storage,
        PrivatePaths.create(storage.path_prefixes, [*map(os.path.abspath, paths), *list_real_paths(paths)]),
        host,
        select_device_variables(options.gpus, os.environ),
    )


def _create_cgroups(config: SiteConfig, options: AgentOptions) -> CgroupTree | None:
    if has_unified_hierarchy():
        return create_cgroup_tree(options.slots, config.node.reserved_memory_mb)
    _logger.warning("memory and cores are not enforced, because /sys/fs/cgroup is not cgroup v2")
    return None


def _open_former_owner_file(config: SiteConfig, options: AgentOptions) -> FormerOwnerFile:
    if options.holder is None:
        return FormerOwnerFile(options.run_directory / "former-owner")
    directory = Path(config.output_directory, HOLDER_DIRECTORY_NAME).absolute()
    return SharedFormerOwnerFile(directory / f"{options.name}.former-owner")


async def _serve_node(
    config: SiteConfig, options: AgentOptions, sentinel: Sentinel | None, config_path: Path | None
) -> None:
    identity = Identity("agent", options.name)
    if config_path is not None:
        RELOADER.handle_hangups(config, config_path, identity)
    server_context = create_context(config.tls_directory, identity, is_server=True)
    client_context = create_context(config.tls_directory, identity, is_server=False)
    gpu_variable, gpu_devices = select_gpu_devices(options.gpus, os.environ)
    daemon_tag = compute_daemon_tag(config.tls_directory, identity)
    linux.set_process_option(linux.PR_SET_CHILD_SUBREAPER, 1)
    service: AgentService | None = None

    def select_handler(peer: Identity) -> Handler | None:
        return service.pilot_handler if service is not None and peer.role == "service" else None

    async with lock_run_directory(options.run_directory):
        # The port is bound first, so that an agent that is still running keeps its processes.
        listener = await start_listener(options.address, server_context, select_handler)
        await kill_predecessor_processes(daemon_tag)
        cgroups = _create_cgroups(config, options) if options.uses_cgroups else None  # Before any child.
        host, _, port = (options.advertised_address or options.address).rpartition(":")
        address = f"{host}:{int(port) or listener.sockets[0].getsockname()[1]}"
        description = NodeDescription(address, options.slots, options.memory_mb, options.gpus, options.labels)
        description = replace(
            description,
            gpu_variable=gpu_variable,
            gpu_devices=gpu_devices,
            version=VERSION,
            feature_level=FEATURE_LEVEL,
        )
        launch_listeners = LaunchListeners(options.address, options.run_directory)
        description = replace(description, launch_port=launch_listeners.launch_port)
        holder_exit = None
        if (holder := options.holder) is not None:
            description = replace(description, is_firm=holder.notice_s is None, holder=holder.holder)
            holder_exit = HolderExit(holder)
        output_directory = os.path.abspath(config.output_directory)
        namespaces = _create_namespace_settings(config, options, daemon_tag)
        namespaces.storage.delete_predecessor_files()
        settings = ContainmentSettings(
            daemon_tag,
            Spool(options.run_directory),
            output_directory,
            options.shares_session,
            namespaces=namespaces,
            cgroups=cgroups,
            teardown=TeardownSettings(
                daemon_tag,
                config.node.huge_pages,
                config.node.parallel_release,
                config.node.huge_pages_in_descendants,
            ),
        )
        service = AgentService(
            options.name,
            description,
            config.timeouts,
            settings,
            launch_listeners,
            sentinel=sentinel,
            holder_exit=holder_exit,
            hooks=config.hook,
            container_command=config.container.command if config.container else (),
            former_owner_file=_open_former_owner_file(config, options) if config.hook else None,
            health_hooks=config.health_hook,
            logins=LoginGuard(config.node) if options.is_dedicated else None,
        )

        def apply_config(new_config: SiteConfig) -> None:
            nonlocal config
            config = new_config
            service.link.dialer.set_replicas(config.scheduler)
            service.set_hooks(
                config.hook, config.health_hook, lambda: _open_former_owner_file(config, options)
            )

        RELOADER.subscribe(apply_config)
        await service.start()
        tasks = [asyncio.create_task(service.wait_for_holder_exit(holder_exit))] if holder_exit else []
        tasks.append(asyncio.create_task(service.launcher.serve()))
        tasks.append(asyncio.create_task(service.link.run(config.scheduler, client_context)))
        try:
            done, _ = await asyncio.wait((*tasks, service.failure), return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()
        finally:
            # In a batch job, SIGTERM arrives several times. It must not cancel the delivery of outcomes.
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, lambda: None)
            await service.stop()
            for task in tasks:
                task.cancel()
            listener.close()
