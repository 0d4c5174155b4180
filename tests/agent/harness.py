"""A real agent or service host process, with the test in the roles of the scheduler and the pilots."""

import asyncio
import contextlib
import itertools
import os
import pwd
import signal
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

from nodelease.agent.containment.process_table import read_thread_states
from nodelease.certificates import create_certificates
from nodelease.directory_markers import write_site_id
from nodelease.linux import get_status_field, read_proc_file
from nodelease.protocol.attempts import (
    AgentToPilot,
    Attach,
    Attached,
    AttemptId,
    AttemptsEnded,
    Authority,
    Launch,
)
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import Command, LeaderAnnouncement
from nodelease.protocol.node import AgentHello, AgentToScheduler, Grant, NodeReport, Revoke
from nodelease.protocol.service_host import ServiceHello, ServiceToScheduler
from nodelease.transport.connection import Handler
from nodelease.transport.endpoints import maintain_connection, start_listener
from nodelease.transport.tls import Identity, create_context
from tests.waiting import poll_until

TIMEOUT_S = 600 if "IS_GUEST" in os.environ else 60  # The guest of test_cgroups.py is emulated.
QUEUE_ID = "queue1"
CURRENT_USER = pwd.getpwuid(os.geteuid()).pw_name
SCHEDULER, AGENT, SERVICE = (
    Identity("scheduler", "s1"),
    Identity("agent", "node1"),
    Identity("service", "h1"),
)

# The interpreter may be unreadable for the unprivileged account, so everything is imported first.
AGENT_SCRIPT = """
import os, pwd, sys
from pathlib import Path
from nodelease.agent.main import AgentOptions, preload_modules, run_agent
from nodelease.config import load_site_config
preload_modules()
directory, account = Path(sys.argv[1]), pwd.getpwnam(sys.argv[2])
config = load_site_config(directory / "site.toml")
if account.pw_uid != os.geteuid():
    os.setgroups([])
    os.setgid(account.pw_gid)
    os.setuid(account.pw_uid)
run_agent(config, AgentOptions("node1", "127.0.0.1:0", directory / "run", slots=8, gpus=2))
"""


wait_until = partial(poll_until, timeout_s=TIMEOUT_S, interval_s=0.005)


async def stop_process(pid):
    """Return when every thread has stopped. The others run on until one of them has received the signal."""
    os.kill(pid, signal.SIGSTOP)
    await wait_until(lambda: read_thread_states(pid) == {b"T"})


def list_children(pid):
    paths = (f"{pid}/task/{thread_id}/children" for thread_id in os.listdir(f"/proc/{pid}/task"))
    return [int(child) for path in paths for child in read_proc_file(path).split()]


def list_keepers(site):
    children = list_children(site.process.pid)
    return [pid for pid in children if read_proc_file(f"{pid}/comm") == b"nodelease-keep\n"]


def list_inits(supervisor_pid):
    """Return the pids of the containments' processes 1, oldest first."""
    return [pid for pid in list_children(supervisor_pid) if _is_init(pid)]


def list_main_processes(supervisor_pid):
    return [pid for pid in list_children(supervisor_pid) if not _is_init(pid)]


def _is_init(pid):
    """One that has just been reaped counts too."""
    return get_status_field(read_proc_file(f"{pid}/status"), b"NSpid")[-1:] in ([b"1"], [])


class Peer:
    """One end of a connection, which keeps the messages that no test has taken yet."""

    def __init__(self, message_type):
        self.connection = None
        self.messages = []
        self.handler = Handler(
            message_type,
            self._set_connection,
            lambda _, message: self.messages.append(message),
            lambda _: None,
        )

    def _set_connection(self, connection):
        self.connection = connection

    def send(self, message):
        self.connection.send(message)

    async def receive(self, message_type, **expected_fields):
        def find_message():
            for message in self.messages:
                if isinstance(message, message_type) and all(
                    getattr(message, name) == value for name, value in expected_fields.items()
                ):
                    return message
            return None

        message = await wait_until(find_message)
        self.messages.remove(message)
        return message


class Pilot(Peer):
    def __init__(self, epoch, directory):
        super().__init__(AgentToPilot)
        self.epoch = epoch
        self.attached = None
        self._directory = directory
        self._sequences = itertools.count(1)

    def create_authority(self):
        return Authority(self.epoch, b"secret", 1, next(self._sequences))

    def launch(
        self, task_id, script, *, environment=None, working_directory=None, inheritance=None, **options
    ):
        argv = ("sh", "-c", script) if isinstance(script, str) else script
        command = Command(
            argv, working_directory or str(self._directory), environment or {}, inheritance=inheritance
        )
        self.send(Launch(self.create_authority(), AttemptId(task_id, 1), command, **options))

    async def receive_outcome(self, task_id):
        def find_outcome():
            batches = [self.attached, *(item for item in self.messages if isinstance(item, AttemptsEnded))]
            outcomes = (outcome for batch in batches for outcome in batch.outcomes)
            return next((outcome for outcome in outcomes if outcome.attempt_id.task_id == task_id), None)

        return await wait_until(find_outcome)


class Site:
    def __init__(self, directory, agent_user, stack):
        self.directory = directory
        self.config_path = directory / "site.toml"
        self.work_directory = directory / "work"
        self.scheduler = Peer(AgentToScheduler | ServiceToScheduler)
        self.process = None
        self.hello = None
        self.agent_user = agent_user
        self._stack = stack

    def create_context(self, identity, *, is_server=False):
        return create_context(str(self.directory / "tls"), identity, is_server=is_server)

    async def start_daemon(self, *arguments):
        """Start the agent, or the interpreter with `arguments`, and become its leader."""
        self.scheduler.messages.clear()
        arguments = arguments or ("-c", AGENT_SCRIPT, self.directory, self.agent_user)
        self.process = self._stack.enter_context(subprocess.Popen([sys.executable, *arguments]))
        self._stack.callback(self.process.kill)
        self.hello = await self.scheduler.receive(AgentHello | ServiceHello)
        self.scheduler.send(LeaderAnnouncement(1))

    def send_grant(self, epoch, *, user=CURRENT_USER, **fields):
        fields = {"end_by_s": read_clock_s() + 600, "queue_id": QUEUE_ID, "credential": b"secret"} | fields
        self.scheduler.send(Grant(epoch, 1, self.hello.boot_id, "pilot:p", user, **fields))

    async def attach_pilot(self, epoch):
        pilot = Pilot(epoch, self.work_directory)
        address, context = self.hello.description.address, self.create_context(SERVICE)
        task = asyncio.create_task(maintain_connection(address, context, AGENT, pilot.handler))
        self._stack.callback(task.cancel)
        await wait_until(lambda: pilot.connection)
        pilot.send(Attach(QUEUE_ID, pilot.create_authority()))
        pilot.attached = await pilot.receive(Attached)
        return pilot

    async def grant_to_pilot(self, epoch, **fields):
        self.send_grant(epoch, **fields)
        return await self.attach_pilot(epoch)

    async def revoke(self, epoch, grace_s=0.0):
        now_s = read_clock_s()
        self.scheduler.send(Revoke(epoch, now_s, now_s + grace_s))
        return await self.scheduler.receive(NodeReport, epoch=epoch, state="clean")

    async def wait_for_files(self, *names):
        await wait_until(lambda: all((self.work_directory / name).exists() for name in names))


@contextlib.asynccontextmanager
async def open_site(agent_user=CURRENT_USER, shared_path=None):
    """Commands see `shared_path`, such as `tmp_path`, also if it is inside a private directory."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        site = Site(directory, agent_user, stack)
        create_certificates(directory / "tls", {SCHEDULER: [], AGENT: [], SERVICE: []})
        context = site.create_context(SCHEDULER, is_server=True)
        listener = await start_listener("127.0.0.1:0", context, lambda _: site.scheduler.handler)
        stack.callback(listener.close)
        address = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        site.config_path.write_text(
            f"""tls_directory = "tls"
            output_directory = "output"
            store = [{{name = "unused", address = "127.0.0.1:1", peer_address = "127.0.0.1:2"}}]
            scheduler = [{{name = "s1", address = "{address}", http_address = "127.0.0.1:3"}}]
            """
            + (f'node = {{shared_paths = ["{shared_path}"]}}\n' if shared_path else "")
        )
        (directory / "output").mkdir()
        write_site_id([directory / "output"])
        site.work_directory.mkdir()
        site.work_directory.chmod(0o777)
        directory.chmod(0o755)
        if agent_user != CURRENT_USER:
            for path in (directory, *directory.rglob("*")):
                os.chown(path, pwd.getpwnam(agent_user).pw_uid, -1)
        yield site


@contextlib.asynccontextmanager
async def open_patched_site(prologue, shared_path=None):
    """Yield a site whose agent has run the Python code `prologue` before its start."""
    async with open_site(shared_path=shared_path) as site:
        await site.start_daemon("-c", prologue + AGENT_SCRIPT, site.directory, CURRENT_USER)
        yield site
