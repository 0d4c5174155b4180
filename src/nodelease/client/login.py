"""Logging in through MUNGE. A client loads this module only when it logs in."""

import contextlib
import functools
import os
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from nodelease import munge
from nodelease.client.blocking_transport import BlockingTransport
from nodelease.client.config import ClientConfig, SavedLogin, find_client_config, get_login_path
from nodelease.client.session import Session
from nodelease.client.specs import DurationLike, PathLike, create_spec
from nodelease.client.thread_task import ThreadTask
from nodelease.client.transport import ResultT
from nodelease.config import load_toml
from nodelease.files import replace_synced_file, write_private_file
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.errors import InvalidInputError, UnauthenticatedError, UnavailableError
from nodelease.protocol.login import LoginPayload, LoginRequest
from nodelease.protocol.tokens import LOGIN_PATH, Token, hash_token

RESPONSE_TIMEOUT_S = 5.0
MAX_ATTEMPT_COUNT = 3
POLL_INTERVAL_S = 0.001
FILE_TIMEOUT_S = 1.0
MIN_SHARED_LIFETIME_S = 10.0  # What must remain of another program's renewal.


def login(
    config_path: PathLike | None = None,
    *,
    lifetime_s: DurationLike | None = None,
    munge_socket: PathLike | None = None,
) -> tuple[str, Token]:
    """Get a short-lived token for this process's user through MUNGE, and return its secret and its record.

    It is saved, and each later client of the cluster whose configuration has no `token` uses it.
    `lifetime_s` can only shorten the site's. `munge_socket` defaults to that of the configuration.
    """
    config = load_toml(find_client_config(config_path), ClientConfig)
    if munge_socket is not None:
        config = msgspec.structs.replace(config, munge_socket=os.path.abspath(munge_socket))
    session = Session(config, BlockingTransport(config), None)
    try:
        secret, token = run_synchronously(request_token(session, config, lifetime_s))
    finally:
        run_synchronously(session.close())
    path, saved = get_login_path(config), SavedLogin(secret, token.expiry_time or 0.0, config.munge_socket)
    try:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        replace_synced_file(path, msgspec.json.encode(saved))
        _get_renewal_path(config).unlink(missing_ok=True)  # It may be revoked, or have a former role.
    except OSError as error:
        raise InvalidInputError(f"cannot save the token in {path}: {error}") from None
    return secret, token


async def request_token(
    session: Session,
    config: ClientConfig,
    lifetime_s: DurationLike | None = None,
    deadline_s: float | None = None,
) -> tuple[str, Token]:
    """A credential is valid once, so a call that the session has repeated needs a new one."""
    if config.ca_file is None:
        raise InvalidInputError(
            "a login needs ca_file in the client configuration, which identifies the site"
        )
    authorities = munge.list_authority_digests(config.ca_file)
    for _ in range(MAX_ATTEMPT_COUNT):
        secret = os.urandom(32).hex()
        payload = create_spec(
            LoginPayload,
            purpose="nodelease-login",
            sha256=hash_token(secret),
            authorities=authorities,
            lifetime_s=lifetime_s,
        )
        body = LoginRequest(credential=await _encode_credential(session, payload, config, deadline_s))
        try:
            return secret, await session.request(
                "POST", LOGIN_PATH, Token, body, deadline_s=deadline_s, response_timeout_s=RESPONSE_TIMEOUT_S
            )
        except UnauthenticatedError as error:
            if "replayed" not in str(error):
                raise
    raise UnavailableError(
        f"no scheduler has stored the login's token in {MAX_ATTEMPT_COUNT=}; the store may have no quorum"
    )


async def renew_token(
    session: Session, config: ClientConfig, expiry_time: float, deadline_s: float
) -> SavedLogin:
    """Return a login that outlasts `expiry_time`. A user's programs share it, because logins are limited."""
    path, shared = _get_renewal_path(config), None

    async def access_file(function: Callable[[], ResultT]) -> ResultT:
        timeout_s = min(FILE_TIMEOUT_S, (deadline_s - read_clock_s()) / 4)
        return await _call_in_thread(session, function, read_clock_s() + timeout_s, str(path))

    with contextlib.suppress(OSError, UnavailableError, msgspec.DecodeError):
        shared = msgspec.json.decode(await access_file(path.read_bytes), type=SavedLogin)
    if shared and shared.expiry_time > max(expiry_time, time.time() + MIN_SHARED_LIFETIME_S):
        return shared
    secret, token = await request_token(session, config, deadline_s=deadline_s)
    renewed = SavedLogin(secret, token.expiry_time or 0.0, config.munge_socket)
    with contextlib.suppress(OSError, UnavailableError):  # Each program then has its own.
        await access_file(lambda: write_private_file(path, msgspec.json.encode(renewed)))
    return renewed


def _get_renewal_path(config: ClientConfig) -> Path:
    """It is not the saved login, whose lifetime the user has chosen."""
    return get_login_path(config).with_suffix(".renewed")


async def _encode_credential(
    session: Session, payload: LoginPayload, config: ClientConfig, deadline_s: float | None
) -> str:
    call_library = functools.partial(
        munge.encode_credential, msgspec.json.encode(payload), config.munge_socket
    )
    return await _call_in_thread(session, call_library, deadline_s, f"munged on {os.uname().nodename}")


async def _call_in_thread(
    session: Session, function: Callable[[], ResultT], deadline_s: float | None, subject: str
) -> ResultT:
    """libmunge and a network file system block, and take no timeout."""

    async def call_function() -> ResultT:
        return function()

    task = ThreadTask(call_function())
    while not task.done():
        if deadline_s is not None and read_clock_s() >= deadline_s:
            raise UnavailableError(f"{subject} has not answered by the call's deadline")
        await session.transport.sleep(POLL_INTERVAL_S)
    return task.result()
