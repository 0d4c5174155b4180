"""Maps bearer tokens to principals, and checks their roles."""

import asyncio
import contextlib
import hmac
import time
from collections.abc import Awaitable, Callable
from typing import Protocol, get_args

import msgspec

from nodelease.config import SiteConfig
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import (
    ConflictError,
    ForbiddenError,
    InvalidInputError,
    NotFoundError,
    UnauthenticatedError,
    UnavailableError,
)
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.resources import Principal, Role
from nodelease.protocol.tokens import (
    DEFAULT_LIFETIME_S,
    TOKEN_ID_LENGTH,
    TOKEN_PREFIX,
    Token,
    TokenRecord,
    TokenSpec,
    hash_token,
)

CACHE_LIFETIME_S = 5.0  # A revocation reaches every server within this time.
REFRESH_INTERVAL_S = 2.0  # Of each cached token, also while no call uses it.
LOOKUP_TIMEOUT_S = 3.0  # Of a token whose cache entry has expired.
MAX_CONCURRENT_LOOKUPS = 4  # Of tokens that are not cached, so that wrong ones cannot overload the store.

_ROLE_ORDER = get_args(Role)


class TokenStore(Protocol):
    """The part of `StoreClient` that holds token records."""

    async def get(self, key: str) -> bytes | None: ...
    async def get_prefix(self, prefix: str) -> dict[str, bytes]: ...
    async def put(self, key: str, value: bytes) -> None: ...
    async def put_if_absent(self, key: str, value: bytes) -> bytes: ...


class Authenticator:
    def __init__(
        self,
        config: SiteConfig,
        store_client: TokenStore,
        save_revocation: Callable[[str, bytes], Awaitable[None]] | None = None,
    ) -> None:
        """`save_revocation` gets the digest and the stored record before a revocation is acknowledged."""
        self._save_revocation = save_revocation
        self._admin_digest = config.admin_token_sha256.strip().lower().encode()
        self._admin = Principal(config.admin_user, "admin")
        self._store = store_client
        self._cache: dict[str, tuple[Principal, float]] = {}  # By digest, with the time of expiry.
        self._refreshers: dict[str, asyncio.Task[None]] = {}
        self._lookup_semaphore = asyncio.Semaphore(MAX_CONCURRENT_LOOKUPS)

    async def authenticate(self, secret: str) -> Principal:
        digest = hash_token(secret)
        if hmac.compare_digest(digest.encode(), self._admin_digest):
            return self._admin
        principal = await self._find_principal(digest)
        if principal.expiry_time is not None and time.time() >= principal.expiry_time:
            date = time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(principal.expiry_time))
            raise UnauthenticatedError(
                f"the token of {principal.user} expired on {date}; an administrator creates a new one with "
                "`nodelease token create`"
            )
        return principal

    async def _find_principal(self, digest: str) -> Principal:
        if digest not in self._cache:
            async with self._lookup_semaphore:
                return await self._load_principal(digest)
        principal, expires_at_s = self._cache[digest]
        if read_clock_s() < expires_at_s:
            return principal
        try:
            async with asyncio.timeout(LOOKUP_TIMEOUT_S):
                return await self._load_principal(digest)
        except TimeoutError:
            raise UnavailableError(
                f"the store has not confirmed the bearer token within {LOOKUP_TIMEOUT_S=:g}"
            ) from None

    async def _refresh_principal(self, digest: str) -> None:
        try:
            while digest in self._cache:
                await asyncio.sleep(REFRESH_INTERVAL_S)
                with contextlib.suppress(UnauthenticatedError, UnavailableError):
                    await self._load_principal(digest)
        finally:
            del self._refreshers[digest]

    async def create_token(self, spec: TokenSpec) -> Token:
        if spec.user == "root" and self._admin.user != "root":
            raise InvalidInputError(
                f"user='root' would run commands as root, which needs admin_user = \"root\" in the site "
                f"configuration (it is {self._admin.user!r}); name an ordinary account"
            )
        token = Token(
            id=spec.sha256[:TOKEN_ID_LENGTH],
            user=validate_name("user", spec.user),
            role=spec.role,
            urgent_node_quota=spec.urgent_node_quota,
            create_time=time.time(),
            has_default_quota=spec.role == "urgent" and spec.urgent_node_quota is None,
            lifetime_s=spec.lifetime_s,
        )
        # A delayed retry must not undo a revocation.
        value = msgspec.json.encode(TokenRecord(1, token))
        stored = _decode_record(await self._store.put_if_absent(TOKEN_PREFIX + spec.sha256, value))
        if stored != TokenRecord(1, msgspec.structs.replace(token, create_time=stored.token.create_time)):
            raise ConflictError(f"the token with id={token.id!r} is revoked or differs; use a new secret")
        return stored.token

    async def list_tokens(self) -> list[Token]:
        records = await self._store.get_prefix(TOKEN_PREFIX)
        tokens = [record.token for record in map(_decode_record, records.values()) if not record.is_revoked]
        return sorted(tokens, key=lambda token: token.create_time)

    async def read_revoked_records(self) -> dict[str, bytes]:
        """Return the stored values, by digest."""
        return {
            key.removeprefix(TOKEN_PREFIX): value
            for key, value in (await self._store.get_prefix(TOKEN_PREFIX)).items()
            if _decode_record(value).is_revoked
        }

    async def revoke_token(self, token_id: str) -> Token:
        for key, record in (await self._store.get_prefix(TOKEN_PREFIX + token_id)).items():
            if (token := _decode_record(record).token).id == token_id:
                # The record stays, so that a retry after a lost answer succeeds too.
                value = msgspec.json.encode(TokenRecord(1, token, is_revoked=True))
                await self._store.put(key, value)
                self._cache.pop(digest := key.removeprefix(TOKEN_PREFIX), None)
                if self._save_revocation is not None:
                    await self._save_revocation(digest, value)
                return token
        raise NotFoundError(f"no token has id={token_id!r}")

    async def _load_principal(self, digest: str) -> Principal:
        expires_at_s = read_clock_s() + CACHE_LIFETIME_S  # The answer can be as old as the lookup.
        value = await self._store.get(TOKEN_PREFIX + digest)
        if value is None or (record := _decode_record(value)).is_revoked:
            self._cache.pop(digest, None)
            raise UnauthenticatedError("the bearer token is unknown or revoked; check `token` in client.toml")
        token = record.token
        principal = Principal(
            token.user, token.role, token.urgent_node_quota, token.has_default_quota, token.expiry_time
        )
        self._cache[digest] = (principal, expires_at_s)
        if digest not in self._refreshers:
            self._refreshers[digest] = asyncio.create_task(self._refresh_principal(digest))
        return principal


def require_role(principal: Principal, role: Role) -> None:
    if _ROLE_ORDER.index(principal.role) < _ROLE_ORDER.index(role):
        raise ForbiddenError(
            f"the token of {principal.user} has the role {principal.role}; this request needs the role {role}"
        )


def require_user(principal: Principal, user: str) -> None:
    if principal.role != "admin" and principal.user != user:
        raise ForbiddenError(f"this resource belongs to user {user}, and the token to user {principal.user}")


def _decode_record(value: bytes) -> TokenRecord:
    """A token of an earlier release gets the default limits that its record lacks."""
    record = msgspec.json.decode(value, type=TokenRecord)
    token = msgspec.structs.replace(
        record.token,
        has_default_quota=record.token.role == "urgent" and record.token.urgent_node_quota is None,
        lifetime_s=record.token.lifetime_s or DEFAULT_LIFETIME_S,
    )
    return msgspec.structs.replace(record, token=token)
