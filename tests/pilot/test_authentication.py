"""The pilot knows when it cannot authenticate a token other than the first admin token."""

import asyncio
from types import SimpleNamespace

import pytest

from nodelease.pilot import authentication
from nodelease.pilot.authentication import MAX_AUTHENTICATION_S, RETRY_ALLOWANCE_S, MonitoredAuthenticator
from nodelease.protocol.errors import UnauthenticatedError, UnavailableError

CONFIG = SimpleNamespace(
    auth=SimpleNamespace(oidc_issuer=None), admin_token_sha256="0" * 64, admin_user="ada"
)


@pytest.mark.parametrize("error_type", [UnavailableError, UnauthenticatedError])
def test_only_a_slow_or_unavailable_lookup_is_an_outage(monkeypatch, error_type):
    monkeypatch.setattr(authentication, "read_clock_s", lambda: 100.0)

    async def authenticate_call():
        value = asyncio.get_running_loop().create_future()
        authenticator = MonitoredAuthenticator(CONFIG, SimpleNamespace(get=lambda _: value))
        call = asyncio.create_task(authenticator.authenticate("secret"))
        await asyncio.sleep(0)
        assert authenticator.is_available(100.0)
        assert not authenticator.is_available(100.0 + 2 * MAX_AUTHENTICATION_S)
        value.set_exception(error_type("no answer"))
        with pytest.raises(error_type):
            await call
        assert authenticator.is_available(101.0) == (error_type is UnauthenticatedError)
        assert authenticator.is_available(101.0 + RETRY_ALLOWANCE_S)

    asyncio.run(authenticate_call())
