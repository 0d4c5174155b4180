"""How members that wait in their start gates learn each other's state."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator

import aiohttp
import msgspec
from aiohttp import web

from nodelease.config import StoreMember
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.identifiers import split_address
from nodelease.store.client import MemberChannel, StoreClient
from nodelease.store.credentials import Credentials
from nodelease.store.gate import PeerState
from nodelease.store.process import get_peer_url
from nodelease.store.wal import DiskState

DISK_STATE_PATH = "/nodelease/v1/disk-state"
QUERY_TIMEOUT_S = 1.0


def _create_context(credentials: Credentials, purpose: ssl.Purpose) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=credentials.authority_path)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_cert_chain(credentials.certificate_path)
    return context


@contextlib.asynccontextmanager
async def publish_disk_state(
    member: StoreMember, credentials: Credentials, disk: DiskState
) -> AsyncIterator[None]:
    """Serve `disk` on the member's peer address, which also proves that its etcd is not running."""

    async def get_disk_state(_: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(disk))

    application = web.Application()
    application.router.add_get(DISK_STATE_PATH, get_disk_state)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        context = _create_context(credentials, ssl.Purpose.CLIENT_AUTH)
        try:
            await web.TCPSite(runner, *split_address(member.peer_address), ssl_context=context).start()
        except OSError as error:
            raise InvalidInputError(f"cannot listen on peer_address={member.peer_address}: {error}") from None
        yield
    finally:
        await runner.cleanup()


async def fetch_peer_states(client: StoreClient, credentials: Credentials) -> dict[str, PeerState]:
    """Return the state of each member of `client`, by name."""
    connector = aiohttp.TCPConnector(ssl=_create_context(credentials, ssl.Purpose.SERVER_AUTH))
    timeout = aiohttp.ClientTimeout(total=QUERY_TIMEOUT_S)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        states = await asyncio.gather(*(_get_state(session, channel) for channel in client.channels))
    return {channel.member.name: state for channel, state in zip(client.channels, states, strict=True)}


async def _get_state(session: aiohttp.ClientSession, channel: MemberChannel) -> PeerState:
    try:
        async with session.get(get_peer_url(channel.member) + DISK_STATE_PATH) as response:
            if response.ok:
                return msgspec.json.decode(await response.read(), type=DiskState)
    except (aiohttp.ClientError, TimeoutError):
        return "unreachable"
    # etcd itself has responded. After a start, it serves no client until it has been part of a quorum.
    status = await channel.get_status(QUERY_TIMEOUT_S / 2)
    return "with_leader" if status is not None and status.leader else "without_leader"
