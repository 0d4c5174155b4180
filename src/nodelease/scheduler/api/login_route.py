"""`POST /v1/login`. Any replica serves it, and munged and the name service are called in threads."""

import pwd
import time
from pathlib import Path

import msgspec
from aiohttp import web
from msgspec.structs import replace

from nodelease import munge
from nodelease.api.authentication import Authenticator
from nodelease.api.endpoints import PRINCIPAL, Endpoint, get_principal, read_body
from nodelease.api.roles import create_login_principal
from nodelease.api.unix_accounts import read_account
from nodelease.file_calls import FileCallPool
from nodelease.protocol.errors import ForbiddenError, UnauthenticatedError, UnavailableError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.login import LoginPayload, LoginRequest
from nodelease.protocol.resources import Principal
from nodelease.protocol.tokens import LOGIN_PATH, TOKEN_ID_LENGTH, Token

THREAD_COUNT = 4
VERIFICATION_TIMEOUT_S = 4.0
MAX_BODY_BYTES = 2**14

_PAYLOAD = web.RequestKey("login_payload", LoginPayload)


class LoginRoute:
    def __init__(self, authenticator: Authenticator) -> None:
        self._authenticator, self._threads = authenticator, FileCallPool(THREAD_COUNT)

    def create_endpoint(self) -> Endpoint:
        return Endpoint("POST", LOGIN_PATH, None, self._log_in, self._authenticate, MAX_BODY_BYTES)

    async def _authenticate(self, endpoint: Endpoint, request: web.Request) -> web.Response:
        body = await read_body(request, LoginRequest)
        if (socket_path := self._authenticator.config.auth.munge_socket) is None:
            raise ForbiddenError(
                "this site has no login, because its [auth] has no munge_socket; ask for a token"
            )
        try:
            principal, payload = await self._threads.run_call(
                lambda: self._verify_credential(body.credential, socket_path), VERIFICATION_TIMEOUT_S
            )
        except TimeoutError:
            raise UnavailableError(
                f"munged or the name service has exceeded {VERIFICATION_TIMEOUT_S=:g}"
            ) from None
        token_id = payload.sha256[:TOKEN_ID_LENGTH]
        request[PRINCIPAL] = replace(principal, token_id=token_id, source_address=request.remote or "")
        request[_PAYLOAD] = payload
        return await endpoint.call_function(request)

    def _verify_credential(self, credential: str, socket_path: str) -> tuple[Principal, LoginPayload]:
        config = self._authenticator.config
        user_id, data = munge.decode_credential(credential, socket_path)
        try:
            payload = msgspec.json.decode(data, type=LoginPayload)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise UnauthenticatedError(f"the credential's payload is not that of a login: {error}") from None
        if set(payload.authorities).isdisjoint(
            munge.list_authority_digests(str(Path(config.tls_directory, "ca.pem")))
        ):
            raise UnauthenticatedError("the credential is for another site; check ca_file in client.toml")
        try:
            user = validate_name("user", pwd.getpwuid(user_id).pw_name)
        except KeyError:
            raise ForbiddenError(f"{user_id=} has no Unix account on the head machines") from None
        return create_login_principal(config, user, read_account(user)), payload

    async def _log_in(self, request: web.Request, body: LoginRequest) -> Token:
        """Exchange a MUNGE credential for a short-lived token. It needs no bearer token."""
        principal, payload = get_principal(request), request[_PAYLOAD]
        max_lifetime_s = self._authenticator.config.auth.login_lifetime_s
        token = Token(
            id=principal.token_id,
            user=principal.user,
            role=principal.role,
            urgent_node_quota=principal.urgent_node_quota,
            create_time=time.time(),
            has_default_quota=principal.has_default_quota,
            lifetime_s=min(payload.lifetime_s or max_lifetime_s, max_lifetime_s),
            is_login=True,
        )
        await self._authenticator.add_login_token(payload.sha256, token, principal.actor)
        return token
