"""The service host: it runs the pilot processes that the scheduler assigns to this machine."""

import asyncio
import contextlib
import logging
import math
import os
import socket
import subprocess
import sys
import uuid
from dataclasses import dataclass
from pathlib import Path

import msgspec

from nodelease.agent.process_tags import compute_daemon_tag, set_daemon_tag
from nodelease.agent.succession import kill_predecessor_processes, lock_run_directory
from nodelease.config import SiteConfig, load_site_config
from nodelease.daemon import run_daemon
from nodelease.linux import bind_to_parent, open_pidfd
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.service_host import (
    SPARE_OPTION,
    PilotProcess,
    RunPilots,
    SchedulerToService,
    ServiceHello,
    ServiceReport,
)
from nodelease.protocol.version import FEATURE_LEVEL
from nodelease.transport.leader_link import LeaderLink
from nodelease.transport.reloading import RELOADER
from nodelease.transport.tls import Identity, create_context

START_DURATION_S = 0.75  # About the CPU time of a pilot until its first renewal.
MIN_CONCURRENT_START_COUNT = 4

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _Child:
    process: subprocess.Popen[bytes]
    channel_stack: contextlib.ExitStack
    kill_at_s: float = math.inf  # Finite while the scheduler does not list it.


def run_service_host(config_path: Path, name: str, host: str, run_directory: Path) -> None:
    """Run pilots, whose task API listens on `host`, until SIGTERM or SIGINT; then kill them and return."""
    validate_name("name", name)
    config = load_site_config(config_path)
    command = [sys.executable, "-m", "nodelease.pilot", "--config", str(config_path.absolute())]
    command += ["--service-host", name, "--host", host]

    async def serve() -> None:
        RELOADER.handle_hangups(config, config_path, Identity("service", name))
        await ServiceHost(config, name, command, run_directory.absolute(), keeps_spare=True).serve()

    run_daemon(serve)


class ServiceHost:
    def __init__(
        self,
        config: SiteConfig,
        name: str,
        pilot_command: list[str],
        run_directory: Path,
        *,
        keeps_spare: bool = False,
    ) -> None:
        """With `keeps_spare`, `pilot_command` accepts `SPARE_OPTION`."""
        self._config, self._keeps_spare = config, keeps_spare
        self._spare: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        self._identity = Identity("service", name)
        self._pilot_command = pilot_command
        self._run_directory = run_directory
        self._daemon_tag = compute_daemon_tag(config.tls_directory, self._identity)
        self._boot_id = uuid.uuid4().hex
        hello = ServiceHello(self._boot_id, feature_level=FEATURE_LEVEL)
        self._link = LeaderLink(hello, SchedulerToService, self._handle_message)
        self._children: dict[PilotProcess, _Child] = {}
        self._used: set[PilotProcess] = set()  # Started, so never started again.
        self._listed: list[PilotProcess] = []
        self._max_start_count = max(len(os.sched_getaffinity(0)), MIN_CONCURRENT_START_COUNT)
        self._free_start_count = self._max_start_count

    async def serve(self) -> None:
        context = create_context(self._config.tls_directory, self._identity, is_server=False)
        RELOADER.subscribe(self._apply_config)
        async with lock_run_directory(self._run_directory):
            await kill_predecessor_processes(self._daemon_tag)
            self._write_pilot_list()
            try:
                async with asyncio.TaskGroup() as group:
                    group.create_task(self._link.run(self._config.scheduler, context))
                    group.create_task(self._send_heartbeats())
            finally:
                self._discard_spare()
                for child in self._children.values():
                    child.process.kill()
                while self._children:
                    self._children.popitem()[1].process.wait()
                self._write_pilot_list()

    def _apply_config(self, config: SiteConfig) -> None:
        self._config = config
        self._link.dialer.set_replicas(config.scheduler)

    async def _send_heartbeats(self) -> None:
        while True:
            await asyncio.sleep(self._config.timeouts.heartbeat_interval_s)
            self._kill_expired_pilots()
            self._send_report()
            self._start_spare()

    def _handle_message(self, message: SchedulerToService) -> None:
        if isinstance(message, RunPilots) and message.boot_id == self._boot_id:
            self._listed = message.pilots
            for pilot, child in self._children.items():
                if pilot in message.pilots:
                    child.kill_at_s = math.inf
                else:
                    kill_at_s = read_clock_s() + self._config.timeouts.outage_limit_s
                    child.kill_at_s = min(child.kill_at_s, kill_at_s)
            self._kill_expired_pilots()
            self._start_listed_pilots()
        self._send_report()

    def _list_unstarted_pilots(self) -> list[PilotProcess]:
        return [pilot for pilot in self._listed if pilot not in self._used]

    def _start_listed_pilots(self) -> None:
        """Pace the starts. Hundreds at once would starve this process, and each would lose its lease."""
        for pilot in self._list_unstarted_pilots()[: self._free_start_count]:
            self._used.add(pilot)
            self._start_pilot(pilot)
            self._free_start_count -= 1
            asyncio.get_running_loop().call_later(START_DURATION_S, self._finish_start)

    def _finish_start(self) -> None:
        self._free_start_count += 1
        self._start_listed_pilots()
        self._start_spare()

    def _kill_expired_pilots(self) -> None:
        for child in self._children.values():
            if read_clock_s() >= child.kill_at_s:
                child.process.kill()

    def _start_process(
        self, arguments: list[str], input_descriptor: int, log_descriptor: int | None
    ) -> subprocess.Popen[bytes]:
        host_pid = os.getpid()

        def prepare_child() -> None:
            set_daemon_tag(self._daemon_tag)
            bind_to_parent(host_pid)

        return subprocess.Popen(
            [*self._pilot_command, *arguments],
            stdin=input_descriptor,
            stdout=log_descriptor,
            stderr=log_descriptor,
            cwd=self._run_directory,
            start_new_session=True,
            preexec_fn=prepare_child,
        )

    def _start_spare(self) -> None:
        """The next pilot then skips its imports, most of its start. See journal/urgent-pilots.md."""
        is_busy = self._free_start_count < self._max_start_count
        if not self._keeps_spare or is_busy or (self._spare and self._spare[0].poll() is None):
            return
        self._discard_spare()
        try:
            channel, child_channel = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with child_channel:
                self._spare = (
                    self._start_process([SPARE_OPTION], child_channel.fileno(), subprocess.DEVNULL),
                    channel,
                )
        except (OSError, subprocess.SubprocessError) as error:
            _logger.warning("cannot start a spare process for pilots: %s", error)

    def _discard_spare(self) -> None:
        if self._spare is not None:
            (process, channel), self._spare = self._spare, None
            channel.close()
            process.kill()
            process.wait()

    def _take_spare(
        self, arguments: list[str], descriptors: tuple[int, int]
    ) -> subprocess.Popen[bytes] | None:
        if self._spare is not None:
            process, channel = self._spare
            with contextlib.suppress(OSError), channel:  # It has exited.
                socket.send_fds(channel, [msgspec.json.encode(arguments)], descriptors)
                self._spare = None
                return process
        self._discard_spare()
        return None

    def _start_pilot(self, pilot: PilotProcess) -> None:
        channel_stack = contextlib.ExitStack()
        arguments = ["--name", pilot.name, "--incarnation", str(pilot.incarnation)]
        try:
            self._run_directory.mkdir(parents=True, exist_ok=True)
            with open(self._run_directory / f"pilot-{pilot.name}.log", "ab") as log_file:
                descriptors = channel_stack.enter_context(RELOADER.open_child_channel()), log_file.fileno()
                process = self._take_spare(arguments, descriptors) or self._start_process(
                    arguments, *descriptors
                )
        except (OSError, subprocess.SubprocessError) as error:
            _logger.error("cannot start %s: %s", pilot, error)
            channel_stack.close()
            return
        self._children[pilot] = _Child(process, channel_stack)
        pidfd = open_pidfd(process.pid)
        asyncio.get_running_loop().add_reader(pidfd, self._reap_pilot, pilot, pidfd)
        _logger.info("started %s", pilot, extra={"pid": process.pid})
        self._write_pilot_list()

    def _reap_pilot(self, pilot: PilotProcess, pidfd: int) -> None:
        asyncio.get_running_loop().remove_reader(pidfd)
        os.close(pidfd)
        if (child := self._children.pop(pilot, None)) is not None:
            child.channel_stack.close()
            _logger.info("%s exited", pilot, extra={"exit_code": child.process.wait()})
            self._write_pilot_list()
            self._send_report()

    def _send_report(self) -> None:
        """A pilot that waits for its start counts as running."""
        exited = [pilot for pilot in self._listed if pilot in self._used and pilot not in self._children]
        self._link.send(ServiceReport([*self._children, *self._list_unstarted_pilots()], exited), "report")

    def _write_pilot_list(self) -> None:
        entries = [
            {"name": pilot.name, "incarnation": pilot.incarnation, "pid": child.process.pid}
            for pilot, child in self._children.items()
        ]
        temporary_path = self._run_directory / "pilots.json.tmp"
        try:
            self._run_directory.mkdir(parents=True, exist_ok=True)
            temporary_path.write_bytes(msgspec.json.encode(entries))
            temporary_path.replace(self._run_directory / "pilots.json")
        except OSError as error:
            _logger.warning("cannot write pilots.json: %s", error)
