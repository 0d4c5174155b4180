"""Verifies the JSON Web Tokens of the site's OIDC issuer. Only a token with an unknown key waits for it."""

import asyncio
import logging
import math
import ssl
from typing import Any

import aiohttp
import jwt
import msgspec

from nodelease.config import Auth
from nodelease.file_calls import start_file_call
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnauthenticatedError, UnavailableError

ALGORITHMS = (*(f"{family}{bits}" for family in ("RS", "PS", "ES") for bits in (256, 384, 512)), "EdDSA")
FETCH_TIMEOUT_S = 3.0
MIN_FETCH_INTERVAL_S = 1.0  # However many tokens name unknown keys.
REFRESH_INTERVAL_S = 300.0  # A key that the issuer has withdrawn is accepted for at most this long.
CLOCK_TOLERANCE_S = 30.0  # For `nbf` and `iat`. The caller checks the expiry exactly.
MAX_CACHED_TOKEN_COUNT = 1000

_logger = logging.getLogger(__name__)


class _Metadata(msgspec.Struct):
    issuer: str
    jwks_uri: str


class _KeySet(msgspec.Struct):
    keys: list[dict[str, Any]]


class OidcVerifier:
    def __init__(self, auth: Auth) -> None:
        self.auth, self.issuer_settings = auth, auth.issuer_settings
        self._keys: dict[str | None, dict[str, Any]] = {}  # By `kid`. They outlast an outage of the issuer.
        self._verified: dict[str, tuple[str, float]] = {}
        self._fetch: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._next_fetch_s = -math.inf
        self._is_open = True
        self._error = ""  # Of the latest fetch.

    def close(self) -> None:
        self._is_open = False

    async def verify_token(self, token: str) -> tuple[str, float]:
        """Return the user and the time of expiry."""
        if token not in self._verified:
            try:
                result = await self._decode_token(token)
            except (jwt.PyJWTError, ValueError, TypeError, OverflowError, RecursionError) as error:
                raise UnauthenticatedError(f"the OIDC token is invalid: {str(error)[:200]}") from None
            if len(self._verified) >= MAX_CACHED_TOKEN_COUNT:
                self._verified.clear()
            self._verified[token] = result
        return self._verified[token]

    async def _decode_token(self, token: str) -> tuple[str, float]:
        auth, unverified = self.auth, jwt.decode_complete(token, options={"verify_signature": False})
        if unverified["payload"].get("iss") != auth.oidc_issuer:
            raise jwt.InvalidIssuerError(f"its issuer is not oidc_issuer={auth.oidc_issuer!r}")
        if (algorithm := unverified["header"].get("alg")) not in ALGORITHMS:
            raise jwt.InvalidAlgorithmError(f"its algorithm is not one of {', '.join(ALGORITHMS)}")
        key = await self._find_key(unverified["header"].get("kid"))
        claims = jwt.decode(
            token,
            jwt.PyJWK(key, key.get("alg", algorithm)),
            ALGORITHMS,
            options={"require": ["exp", auth.oidc_user_claim]},
            audience=auth.oidc_audience,
            issuer=auth.oidc_issuer,
            leeway=CLOCK_TOLERANCE_S,
        )
        if not isinstance(user := claims[auth.oidc_user_claim], str):
            raise jwt.InvalidTokenError(f"its claim {auth.oidc_user_claim!r} is not a string")
        return user, max(0.0, float(claims["exp"]))

    async def _find_key(self, key_id: str | None) -> dict[str, Any]:
        if key_id not in self._keys:
            await asyncio.wait([self._start_fetch()])
        if key_id in self._keys:
            return self._keys[key_id]
        if self._error:
            raise UnavailableError(self._error)
        raise jwt.InvalidKeyError("the issuer does not publish its key")

    def _start_fetch(self) -> asyncio.Task[None]:
        if self._fetch is None or self._fetch.done():
            self._fetch = asyncio.create_task(self._refresh_keys())
        return self._fetch

    async def _refresh_keys(self) -> None:
        await asyncio.sleep(max(0.0, self._next_fetch_s - read_clock_s()))
        try:
            async with asyncio.timeout(FETCH_TIMEOUT_S):
                keys = [key for key in await self._fetch_keys() if key.get("use", "sig") == "sig"]
            self._keys = {key.get("kid"): key for key in keys}
            if len(keys) == 1:  # A token need not name it then.
                self._keys[None] = keys[0]
            self._verified, self._error = {}, ""
        except (OSError, aiohttp.ClientError, msgspec.DecodeError, ValueError, TypeError) as error:
            cause = str(error) or f"no answer within {FETCH_TIMEOUT_S:g} s"
            self._error = f"cannot fetch the keys of oidc_issuer={self.auth.oidc_issuer!r}: {cause}"
            _logger.warning("%s", self._error)
        self._next_fetch_s = read_clock_s() + MIN_FETCH_INTERVAL_S
        if self._timer is not None:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(REFRESH_INTERVAL_S, self._refresh_if_open)

    def _refresh_if_open(self) -> None:
        if self._is_open:
            self._start_fetch()

    async def _fetch_keys(self) -> list[dict[str, Any]]:
        issuer = self.auth.oidc_issuer or ""
        context = await start_file_call(lambda: ssl.create_default_context(cafile=self.auth.oidc_ca_file))
        async with aiohttp.ClientSession(raise_for_status=True) as session:

            async def fetch_document(url: str) -> bytes:
                if not url.startswith("https://"):
                    raise ValueError(f"{url!r} is not an HTTPS URL")
                async with session.get(url, ssl=context, allow_redirects=False) as response:
                    return await response.read()

            document = await fetch_document(f"{issuer.rstrip('/')}/.well-known/openid-configuration")
            if (metadata := msgspec.json.decode(document, type=_Metadata)).issuer != issuer:
                raise ValueError(f"its metadata names the issuer {metadata.issuer!r}")
            return msgspec.json.decode(await fetch_document(metadata.jwks_uri), type=_KeySet).keys
