"""Maps bearer tokens to principals, and checks their roles."""

import asyncio
import contextlib
import hmac
import time
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Protocol, get_args

import msgspec

from nodelease.api.audit import AuditEntry, create_entry_key
from nodelease.api.roles import create_login_principal
from nodelease.api.unix_accounts import AccountCache
from nodelease.config import SiteConfig
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import (
    ConflictError,
    ForbiddenError,
    InvalidInputError,
    NotFoundError,
    RefusedError,
    UnauthenticatedError,
    UnavailableError,
)
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.resources import Actor, Principal, Role
from nodelease.protocol.tokens import (
    DEFAULT_LIFETIME_S,
    TOKEN_ID_LENGTH,
    TOKEN_PREFIX,
    Token,
    TokenRecord,
    TokenSpec,
    hash_token,
)

if TYPE_CHECKING:
    from nodelease.api.oidc import OidcVerifier

CACHE_LIFETIME_S = 5.0  # A revocation reaches every server within this time.
REFRESH_INTERVAL_S = 2.0  # Of each cached token, also while no call uses it.
LOOKUP_TIMEOUT_S = 3.0  # Of a token whose cache entry has expired.
GROUP_TIMEOUT_S = 0.25  # The longest that a slow name service delays a call after an idle period.
MAX_CONCURRENT_LOOKUPS = 4  # Of tokens that are not cached, so that wrong ones cannot overload the store.
ROLE_TIMEOUT_S = 3.0  # For the groups of an OIDC token's user.
LOGIN_RETENTION_S = (
    3600.0  # After its expiry. A delayed copy of a write can then restore only an expired token.
)
MAX_USER_LOGIN_COUNT = 100  # Stored ones, except those that an administrator has revoked.
MAX_DELETED_LOGIN_COUNT = 4  # By each login, which so deletes more than it adds.

_ROLE_ORDER = get_args(Role)


class TokenStore(Protocol):
    """The part of `StoreClient` that holds token records."""

    async def get(self, key: str) -> bytes | None: ...
    async def get_prefix(self, prefix: str) -> dict[str, bytes]: ...
    async def put(self, key: str, value: bytes, other_puts: dict[str, bytes]) -> None: ...
    async def put_if_absent(self, key: str, value: bytes, other_puts: dict[str, bytes]) -> bytes: ...
    async def delete(self, key: str) -> None: ...


class Authenticator:
    def __init__(
        self,
        config: SiteConfig,
        store_client: TokenStore,
        save_revocation: Callable[[str, bytes], Awaitable[None]] | None = None,
        *,
        needs_groups: bool = False,
    ) -> None:
        """`save_revocation` gets the digest and the stored record before a revocation is acknowledged."""
        self._save_revocation = save_revocation
        self.store = store_client
        self._accounts, self._needs_groups = AccountCache(), needs_groups
        self._cache: dict[str, tuple[Principal, float]] = {}  # By digest, with the time of expiry.
        self._refreshers: dict[str, asyncio.Task[None]] = {}
        self._lookup_semaphore = asyncio.Semaphore(MAX_CONCURRENT_LOOKUPS)
        self._oidc: OidcVerifier | None = None
        self.apply_config(config)

    def apply_config(self, config: SiteConfig) -> None:
        self.config = config
        if self._oidc is not None and self._oidc.issuer_settings != config.auth.issuer_settings:
            self._oidc.close()
            self._oidc = None
        if self._oidc is None and config.auth.oidc_issuer is not None:
            from nodelease.api import oidc  # Its library would delay the start of each pilot.

            self._oidc = oidc.OidcVerifier(config.auth)
        self._admin_digest = config.admin_token_sha256.strip().lower().encode()
        self._admin = Principal(
            config.admin_user, "admin", token_id=self._admin_digest[:TOKEN_ID_LENGTH].decode()
        )

    async def authenticate(self, secret: str) -> Principal:
        principal = await self.verify_token(secret)
        if not self._needs_groups:
            return principal
        account = await self._accounts.find_account(principal.user, GROUP_TIMEOUT_S)
        return msgspec.structs.replace(principal, groups=account.groups if account else None)

    async def verify_token(self, secret: str) -> Principal:
        """The principal has no groups."""
        digest = hash_token(secret)
        if hmac.compare_digest(digest.encode(), self._admin_digest):
            return self._admin
        if self._oidc is not None and secret.count(".") == 2 and secret.startswith("ey"):
            return await self._verify_oidc_token(self._oidc, secret, digest)
        principal = await self._find_principal(digest)
        if principal.expiry_time is not None and time.time() >= principal.expiry_time:
            date = time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(principal.expiry_time))
            remedy = "an administrator creates a new one with `nodelease token create`"
            remedy = "run `nodelease login`" if principal.is_login else remedy
            raise UnauthenticatedError(f"the token of {principal.user} expired on {date}; {remedy}")
        return principal

    async def _verify_oidc_token(self, verifier: "OidcVerifier", secret: str, digest: str) -> Principal:
        user, expiry_time = await verifier.verify_token(secret)
        if time.time() >= expiry_time:
            raise UnauthenticatedError("the OIDC token has expired; get a new one from its issuer")
        try:
            validate_name(self.config.auth.oidc_user_claim, user)
        except InvalidInputError as error:
            raise UnauthenticatedError(f"the OIDC token names no Unix account: {error}") from None
        if (account := await self._accounts.find_account(user, ROLE_TIMEOUT_S)) is None:
            raise UnavailableError(f"the name service has not answered for {user=}")
        principal = create_login_principal(self.config, user, account)
        return msgspec.structs.replace(principal, token_id=digest[:TOKEN_ID_LENGTH], expiry_time=expiry_time)

    async def add_login_token(self, digest: str, token: Token, actor: Actor | None = None) -> None:
        """Each munged detects only the replays that it sees itself, so the store decides."""
        records = {
            key: _decode_record(value) for key, value in (await self.store.get_prefix(TOKEN_PREFIX)).items()
        }
        stored = {key: record.token for key, record in records.items()}
        if token.id == self._admin.token_id or any(other.id == token.id for other in stored.values()):
            raise UnauthenticatedError("the credential is replayed: its token exists")
        logins = {key: other for key, other in stored.items() if other.is_login}
        old_keys = [
            key for key, other in logins.items() if (other.expiry_time or 0) + LOGIN_RETENTION_S < time.time()
        ]
        counted_keys = [key for key in logins.keys() - old_keys if not records[key].is_revoked]
        if sum(logins[key].user == token.user for key in counted_keys) >= MAX_USER_LOGIN_COUNT:
            raise RefusedError(
                f"{token.user} has {MAX_USER_LOGIN_COUNT=} recent logins; keep using the latest, "
                "or ask an administrator to revoke some"
            )
        for key in old_keys[:MAX_DELETED_LOGIN_COUNT]:
            await self.store.delete(key)
        value = msgspec.json.encode(TokenRecord(1, token))
        audit_puts = _create_audit_puts(actor, "logged_in", token)
        if await self.store.put_if_absent(TOKEN_PREFIX + digest, value, audit_puts) != value:
            raise UnauthenticatedError("the credential is replayed: its token exists")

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

    async def create_token(self, spec: TokenSpec, actor: Actor | None = None) -> Token:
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
        audit_puts = _create_audit_puts(actor, "token_created", token)
        stored = _decode_record(await self.store.put_if_absent(TOKEN_PREFIX + spec.sha256, value, audit_puts))
        if stored != TokenRecord(1, msgspec.structs.replace(token, create_time=stored.token.create_time)):
            raise ConflictError(f"the token with id={token.id!r} is revoked or differs; use a new secret")
        return stored.token

    async def list_tokens(self) -> list[Token]:
        records = await self.store.get_prefix(TOKEN_PREFIX)
        tokens = [record.token for record in map(_decode_record, records.values()) if not record.is_revoked]
        return sorted(tokens, key=lambda token: token.create_time)

    async def read_revoked_records(self) -> dict[str, bytes]:
        """Return the stored values, by digest."""
        return {
            key.removeprefix(TOKEN_PREFIX): value
            for key, value in (await self.store.get_prefix(TOKEN_PREFIX)).items()
            if _decode_record(value).is_revoked
        }

    async def revoke_token(self, token_id: str, actor: Actor | None = None) -> Token:
        """A client chooses its digest, so concurrent calls can create several tokens with one id."""
        records = await self.store.get_prefix(TOKEN_PREFIX + token_id)
        tokens = {key: _decode_record(record).token for key, record in records.items()}
        # The records stay, so that a retry after a lost answer succeeds too.
        values = {
            key.removeprefix(TOKEN_PREFIX): msgspec.json.encode(TokenRecord(1, token, is_revoked=True))
            for key, token in tokens.items()
            if token.id == token_id
        }
        if not values:
            raise NotFoundError(f"no token has id={token_id!r}")
        for digest, value in values.items():
            key = TOKEN_PREFIX + digest
            await self.store.put(key, value, _create_audit_puts(actor, "token_revoked", tokens[key]))
            self._cache.pop(digest, None)
        if self._save_revocation is not None:
            for digest, value in values.items():
                await self._save_revocation(digest, value)
        return min(tokens.values(), key=lambda token: token.create_time)

    async def _load_principal(self, digest: str) -> Principal:
        expires_at_s = read_clock_s() + CACHE_LIFETIME_S  # The answer can be as old as the lookup.
        value = await self.store.get(TOKEN_PREFIX + digest)
        if value is None or (record := _decode_record(value)).is_revoked:
            self._cache.pop(digest, None)
            raise UnauthenticatedError(
                "the bearer token is unknown or revoked; check `token` in client.toml, or log in again"
            )
        token = record.token
        principal = Principal(
            token.user,
            token.role,
            token.urgent_node_quota,
            token.has_default_quota,
            token.expiry_time,
            token.id,
            token.is_login,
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


def _create_audit_puts(actor: Actor | None, kind: str, token: Token) -> dict[str, bytes]:
    if actor is None:
        return {}
    detail = f"token {token.id} of {token.user}, with the role {token.role}"
    return {create_entry_key(): msgspec.json.encode(AuditEntry(actor, kind, None, detail, time.time()))}


def _decode_record(value: bytes) -> TokenRecord:
    """A token of an earlier release gets the default limits that its record lacks."""
    record = msgspec.json.decode(value, type=TokenRecord)
    token = msgspec.structs.replace(
        record.token,
        has_default_quota=record.token.role == "urgent" and record.token.urgent_node_quota is None,
        lifetime_s=record.token.lifetime_s or DEFAULT_LIFETIME_S,
    )
    return msgspec.structs.replace(record, token=token)
