"""The reload of a daemon's configuration and certificates at SIGHUP, and its way to the child processes.

A child reads no configuration file. It gets each state that its parent has accepted, as a line of JSON on
its standard input, so an invalid file reaches no process.
"""

import asyncio
import contextlib
import logging
import os
import pwd
import signal
import socket
import ssl
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from nodelease.config import SiteConfig, load_site_config
from nodelease.file_calls import start_file_call
from nodelease.protocol.errors import InvalidInputError
from nodelease.transport.connection import revoke_certificates
from nodelease.transport.reload_socket import serve_reloads
from nodelease.transport.tls import Identity, load_contexts, verify_certificate

# Any other key of site.toml needs a restart of the daemons that use it.
RELOADED_KEYS = frozenset(
    ("policy", "hook", "health_hook", "scheduler", "store", "auth", "admin_token_sha256", "admin_user")
)
UNUSED_KEYS = {
    "agent": frozenset(("archive_directory", "store_quota_mb", "gateway", "pool")),
    "service": frozenset(("node", "gateway", "container")),
    "scheduler": frozenset(("container",)),
}
READ_BYTES = 2**16

_logger = logging.getLogger(__name__)


class _State(msgspec.Struct):
    config: SiteConfig | None = None
    reload_count: int = 0
    revoked_certificates: dict[str, float] = {}


def list_changed_keys(old: msgspec.Struct, new: msgspec.Struct) -> list[str]:
    keys = []
    for name in old.__struct_fields__:
        old_value, new_value = getattr(old, name), getattr(new, name)
        if isinstance(old_value, msgspec.Struct) and isinstance(new_value, msgspec.Struct):
            keys += [f"{name}.{key}" for key in list_changed_keys(old_value, new_value)]
        elif old_value != new_value:
            keys.append(name)
    return keys


def _list_restart_keys(old: SiteConfig, new: SiteConfig, identity: Identity) -> list[str]:
    accepted_keys = RELOADED_KEYS | UNUSED_KEYS[identity.role]
    keys = [key for key in list_changed_keys(old, new) if key.partition(".")[0] not in accepted_keys]
    if identity.role != "agent" and [m.name for m in old.store] != [m.name for m in new.store]:
        keys.append("the names in store")
    if identity.role == "scheduler":
        if [r.name for r in old.scheduler] != [r.name for r in new.scheduler]:
            keys.append("the names in scheduler")
        elif any(
            a != b and a.name == identity.name for a, b in zip(old.scheduler, new.scheduler, strict=True)
        ):
            keys.append(f"the addresses of scheduler {identity.name}")
    return keys


def _read_user_name(user_id: int) -> str:
    try:
        return pwd.getpwuid(user_id).pw_name
    except KeyError:
        return str(user_id)


class Reloader:
    """A process has one, `RELOADER`."""

    def __init__(self) -> None:
        self.error = ""  # Of the latest reload.
        self.user: str | None = None  # Who asked for the latest valid one. A signal has no known sender.
        self._state = _State()
        self._subscribers: list[Callable[[SiteConfig], None]] = []
        self._child_events: set[asyncio.Event] = set()
        self._tasks: set[asyncio.Task[object]] = set()
        self._received = b""

    def subscribe(self, apply_config: Callable[[SiteConfig], None]) -> None:
        """Call `apply_config` after each valid reload. The TLS contexts have the new certificates then."""
        self._subscribers.append(apply_config)
        if self._state.reload_count and self._state.config is not None:  # During the caller's start.
            apply_config(self._state.config)

    def handle_hangups(self, config: SiteConfig, path: Path, identity: Identity) -> None:
        """Reload `path`, of which `config` is the present content, at each SIGHUP or `site reload`."""
        self._state.config, lock, path = config, asyncio.Lock(), path.absolute()

        async def reload_file(user_id: int | None = None) -> str:
            async with lock:
                await self._reload_file(path, identity, user_id)
                return self.error

        def start_reload() -> None:
            self._tasks.add(task := asyncio.create_task(reload_file()))
            task.add_done_callback(self._tasks.discard)

        asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, start_reload)
        self._tasks.add(asyncio.create_task(serve_reloads(reload_file)))

    async def _reload_file(self, path: Path, identity: Identity, user_id: int | None) -> None:
        old = self._state.config
        assert old is not None

        def read_files() -> tuple[SiteConfig, Callable[[], None], str | None]:
            new = load_site_config(path)
            if keys := _list_restart_keys(old, new, identity):
                raise InvalidInputError(f"a change of {', '.join(keys)} in {path} needs a restart")
            for role in (identity.role,) if identity.role == "agent" else (identity.role, "store"):
                verify_certificate(new.tls_directory, Identity(role, identity.name))
            if identity.role != "agent" and (oidc_ca_file := new.auth.oidc_ca_file) is not None:
                try:
                    ssl.create_default_context(cafile=oidc_ca_file)
                except OSError as error:
                    raise InvalidInputError(f"cannot load {oidc_ca_file=}: {error}") from None
            return new, load_contexts(), None if user_id is None else _read_user_name(user_id)

        try:
            config, activate_contexts, user = await start_file_call(read_files)
        except InvalidInputError as error:
            self.error = f"the reload has changed nothing: {error}"
            _logger.error("%s", self.error)
            return
        self.error, self.user = "", user
        activate_contexts()
        self._apply_state(replace(self._state, config=config, reload_count=self._state.reload_count + 1))
        await asyncio.sleep(0)  # Each child has the state in its socket before the reload is reported.
        _logger.info(
            "reloaded %s and the certificates", path, extra={"changed": list_changed_keys(old, config)}
        )

    def set_revoked_certificates(self, revoked_certificates: dict[str, float]) -> None:
        if revoked_certificates != self._state.revoked_certificates:
            self._apply_state(replace(self._state, revoked_certificates=revoked_certificates))

    def _apply_state(self, state: _State) -> None:
        previous, self._state = self._state, state
        for event in self._child_events:
            event.set()
        revoke_certificates(state.revoked_certificates)
        if state.reload_count != previous.reload_count and state.config is not None:
            for apply_config in self._subscribers:
                apply_config(state.config)

    @contextlib.contextmanager
    def open_child_channel(self) -> Iterator[int]:
        """Yield the standard input for a child, which is sent the state until the end of the context."""
        channel, child_channel = socket.socketpair()
        channel.setblocking(False)
        self._child_events.add(has_changed := asyncio.Event())

        async def send_states() -> None:
            with contextlib.suppress(OSError):  # The child has exited.
                while True:
                    has_changed.clear()
                    await asyncio.get_running_loop().sock_sendall(
                        channel, msgspec.json.encode(self._state) + b"\n"
                    )
                    await has_changed.wait()

        (task := asyncio.create_task(send_states())).add_done_callback(lambda _: channel.close())
        try:
            with child_channel:
                yield child_channel.fileno()
        finally:
            self._child_events.remove(has_changed)
            task.cancel()

    def follow_parent(self) -> SiteConfig | None:
        """Return the parent's configuration, and apply its later ones. A parent of 0.5.0 sends none."""
        loop, descriptor = asyncio.get_running_loop(), os.dup(0)
        loop.add_signal_handler(signal.SIGHUP, lambda: None)  # It may be sent to a whole process group.
        with open(os.devnull, "rb") as null_file:
            os.dup2(null_file.fileno(), 0)
        while not self._received.endswith(b"\n"):
            if not (data := os.read(descriptor, READ_BYTES)):
                return None
            self._received += data
        self._state = self._take_state()
        revoke_certificates(self._state.revoked_certificates)
        loop.add_reader(descriptor, self._read_from_parent, descriptor)
        return self._state.config

    def _take_state(self) -> _State:
        *_, line, self._received = self._received.split(b"\n")
        return msgspec.json.decode(line, type=_State)

    def _read_from_parent(self, descriptor: int) -> None:
        if not (data := os.read(descriptor, READ_BYTES)):
            asyncio.get_running_loop().remove_reader(descriptor)
        self._received += data
        if b"\n" in data:
            state = self._take_state()
            try:
                if state.reload_count != self._state.reload_count:
                    load_contexts()()
            except InvalidInputError as error:  # The files have changed again since the parent's check.
                _logger.error("keeping the former certificates: %s", error)
            self._apply_state(state)


RELOADER = Reloader()
