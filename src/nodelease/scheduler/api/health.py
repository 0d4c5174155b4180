"""What a replica knows beyond the ledger: faulty replicas and store members, and expiry times."""

import asyncio
import contextlib
import math
import ssl
import time
from pathlib import Path

from nodelease.api.authentication import Authenticator
from nodelease.certificates import EXPIRY_WARNING_PERIOD, STORE_ROLE, read_expiry
from nodelease.config import SiteConfig
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.identifiers import split_address
from nodelease.protocol.resources import Principal
from nodelease.protocol.tokens import EXPIRY_WARNING_PERIOD_S
from nodelease.scheduler.service.replica import Replica
from nodelease.transport.endpoints import SERVICE_SERVER_NAME
from nodelease.transport.reloading import RELOADER
from nodelease.transport.tls import Identity, create_context

PROBE_INTERVAL_S = 5.0
PROBE_TIMEOUT_S = 3.0
TOKEN_INTERVAL_S = 60.0


class Health:
    def __init__(self, replica: Replica, authenticator: Authenticator) -> None:
        config, name = replica.config, replica.name
        self._store_client, self._authenticator = replica.store_client, authenticator
        self._decision, self._disks = replica.leadership.decision, replica.disks.comparison
        self.token_expiry_times: dict[str, float] = {}  # The latest of each user with the role `urgent`.
        self.store_members_up: dict[str, bool] = {}  # Empty until the first probe.
        self._replica_expiry_times: dict[str, float] = {}  # Of the other replicas that have answered.
        self._name = name
        self.apply_config(config)
        self._context = create_context(config.tls_directory, Identity("scheduler", name), is_server=False)

    def apply_config(self, config: SiteConfig) -> None:
        """The replica keeps its certificates until the next reload, whatever replaces their files."""
        name = self._name
        self._other_addresses = {
            other.name: other.address for other in config.scheduler if other.name != name
        }
        self.certificate_expiry_times = {
            f"{role}/{name}.pem": read_expiry(Path(config.tls_directory, role, f"{name}.pem")).timestamp()
            for role in ("scheduler", STORE_ROLE)
        }

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for name in self._other_addresses:
                group.create_task(self._track_certificate(name))
            group.create_task(self._probe_store_members())
            group.create_task(self._track_tokens())

    async def _track_certificate(self, name: str) -> None:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            with contextlib.suppress(OSError):
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    _, writer = await asyncio.open_connection(
                        *split_address(self._other_addresses[name]),
                        ssl=self._context,
                        server_hostname=SERVICE_SERVER_NAME,
                    )
                expiry_time = ssl.cert_time_to_seconds(writer.get_extra_info("peercert")["notAfter"])
                writer.transport.abort()
                self._replica_expiry_times[f"scheduler/{name}.pem"] = expiry_time

    async def _track_tokens(self) -> None:
        while True:
            await asyncio.sleep(TOKEN_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                tokens = [
                    t
                    for t in await self._authenticator.list_tokens()
                    if t.role == "urgent" and not t.is_login
                ]
                self.token_expiry_times = dict(sorted((t.user, t.expiry_time or math.inf) for t in tokens))

    async def _probe_store_members(self) -> None:
        channels = self._store_client.channels
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            statuses = await asyncio.gather(*(channel.get_status(PROBE_TIMEOUT_S) for channel in channels))
            self.store_members_up = {
                channel.member.name: status is not None and bool(status.leader)
                for channel, status in zip(channels, statuses, strict=True)
            }

    def list_warnings(self, principal: Principal) -> list[str]:
        warnings = [
            f"store member {name} is down or cut off; `nodelease store status` has the details"
            for name, is_up in self.store_members_up.items()
            if not is_up
        ]
        warnings += [f"scheduler {name} {fault.description}" for name, fault in self._decision.faults]
        warnings += [
            f"store member {name} has a slow disk: a sync takes {self._disks.latencies_s[name]:.2f} s"
            for name in self._disks.list_slow_members()
        ]
        if RELOADER.error:
            warnings.append(f"on scheduler {self._name}, {RELOADER.error}")
        for name, expiry_time in (self.certificate_expiry_times | self._replica_expiry_times).items():
            if expiry_time < time.time() + EXPIRY_WARNING_PERIOD.total_seconds():
                date = _format_date(expiry_time)
                warnings.append(
                    f"the certificate {name} expires on {date}; renew it with `nodelease site enrol`"
                )
        expiry_time = math.inf if principal.is_login else principal.expiry_time or math.inf
        if expiry_time < time.time() + EXPIRY_WARNING_PERIOD_S:
            date = _format_date(expiry_time)
            warnings.append(f"your token expires on {date}; ask an administrator for a new one")
        return warnings


def _format_date(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(unix_time))
