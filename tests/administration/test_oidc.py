"""Tokens of the site's OIDC issuer, which is a mock on loopback."""

import asyncio
import base64
import getpass
import grp
import json
import os
import threading
import time

import jwt
import pytest
from aiohttp import web
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from nodelease import ForbiddenError, InvalidInputError, UnauthenticatedError, UnavailableError
from nodelease.api import oidc, unix_accounts
from nodelease.api.authentication import Authenticator
from nodelease.config import Auth, SiteConfig, load_toml
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.tokens import hash_token
from tests.administration.support import edit_site_config, open_client, reload_daemons
from tests.mock_api import MemoryStore

RSA_KEY, OTHER_RSA_KEY = (rsa.generate_private_key(65537, 2048) for _ in range(2))
EC_KEY = ec.generate_private_key(ec.SECP256R1())
USER = getpass.getuser()

pytestmark = pytest.mark.filterwarnings("ignore:Passing a key that is not")  # To `jwt.encode`.


class MockIssuer:
    def __init__(self, mock_api, directory):
        self.keys = [
            jwt.algorithms.RSAAlgorithm.to_jwk(RSA_KEY.public_key(), as_dict=True) | {"kid": "first"}
        ]
        self.fetch_count = 0
        self.is_answering = asyncio.Event()
        self.is_answering.set()
        self.url = mock_api.start_server(
            web.get("/.well-known/openid-configuration", self._get_metadata, name="public-metadata"),
            web.get("/keys", self._get_keys, name="public-keys"),
        )
        self.settings = {
            "oidc_issuer": self.url,
            "oidc_audience": "nodelease",
            "oidc_ca_file": str(directory / "tls/ca.pem"),
            "urgent_groups": (grp.getgrgid(os.getgid()).gr_name,),
        }

    async def _get_metadata(self, _):
        await self.is_answering.wait()
        return web.json_response({"issuer": self.url, "jwks_uri": f"{self.url}/keys"})

    async def _get_keys(self, _):
        self.fetch_count += 1
        return web.json_response({"keys": self.keys})

    def create_token(self, key=RSA_KEY, algorithm="RS256", key_id="first", **claims):
        claims = {"iss": self.url, "aud": "nodelease", "sub": USER, "exp": time.time() + 600} | claims
        return jwt.encode({k: v for k, v in claims.items() if v is not None}, key, algorithm, {"kid": key_id})

    def create_authenticator(self, **settings):
        config = SiteConfig(
            store=[],
            scheduler=[],
            tls_directory="",
            output_directory="",
            admin_user=USER,
            admin_token_sha256=hash_token("static"),
            auth=Auth(**self.settings | settings),
        )
        return Authenticator(config, MemoryStore(), needs_groups=True)


@pytest.fixture
def issuer(mock_api, tmp_path, monkeypatch):
    monkeypatch.setattr(oidc, "MIN_FETCH_INTERVAL_S", 0.01)
    return MockIssuer(mock_api, tmp_path)


def replace_claims(token, **claims):
    header, _, signature = token.split(".")
    claims = jwt.decode(token, options={"verify_signature": False}) | claims
    return (
        f"{header}.{base64.urlsafe_b64encode(json.dumps(claims).encode()).decode().rstrip('=')}.{signature}"
    )


INVALID_TOKENS = {
    "expired": (lambda issuer: issuer.create_token(exp=time.time() - 1), "expired"),
    "without expiry": (lambda issuer: issuer.create_token(exp=None), '"exp"'),
    "not valid yet": (lambda issuer: issuer.create_token(nbf=time.time() + 600), "not yet valid"),
    "other key": (lambda issuer: issuer.create_token(OTHER_RSA_KEY), "Signature verification failed"),
    "unknown key": (lambda issuer: issuer.create_token(OTHER_RSA_KEY, key_id="own"), "does not publish"),
    "changed claims": (
        lambda issuer: replace_claims(issuer.create_token(sub="nobody"), sub=USER),
        "Signature",
    ),
    "unsigned": (lambda issuer: issuer.create_token(None, "none"), "its algorithm"),
    "symmetric": (lambda issuer: issuer.create_token(issuer.keys[0]["n"], "HS256"), "its algorithm"),
    "other key type": (lambda issuer: issuer.create_token(EC_KEY, "ES256"), "is invalid"),
    "other issuer": (lambda issuer: issuer.create_token(iss=f"{issuer.url}/other"), "its issuer"),
    "other service": (lambda issuer: issuer.create_token(aud="wiki"), "Audience"),
    "without audience": (lambda issuer: issuer.create_token(aud=None), '"aud"'),
    "without user": (lambda issuer: issuer.create_token(sub=None), '"sub"'),
    "invalid user": (lambda issuer: issuer.create_token(sub="a\0b"), "names no Unix account"),
    "malformed": (lambda _: "ey.\udcff.!", "is invalid"),
}


@pytest.mark.parametrize(("create_token", "expected_cause"), INVALID_TOKENS.values(), ids=INVALID_TOKENS)
def test_invalid_token_is_refused_with_its_cause(issuer, create_token, expected_cause):
    with pytest.raises(UnauthenticatedError, match=expected_cause):
        asyncio.run(issuer.create_authenticator().authenticate(create_token(issuer)))


@pytest.mark.parametrize("user", ["no-such-account", "daemon"])
def test_user_needs_an_ordinary_account(issuer, user):
    authenticator = issuer.create_authenticator(oidc_user_claim="unix_user")
    with pytest.raises(ForbiddenError, match=user):
        asyncio.run(authenticator.authenticate(issuer.create_token(unix_user=user)))


def test_new_key_is_accepted_at_once_and_a_withdrawn_one_no_longer(issuer):
    async def rotate_key():
        authenticator, former_token = issuer.create_authenticator(), issuer.create_token()
        assert (await authenticator.authenticate(former_token)).role == "urgent"
        issuer.keys = [
            jwt.algorithms.ECAlgorithm.to_jwk(EC_KEY.public_key(), as_dict=True) | {"kid": "second"}
        ]
        tokens = [issuer.create_token(EC_KEY, "ES256", "second") for _ in range(20)]
        assert {p.user for p in await asyncio.gather(*map(authenticator.authenticate, tokens))} == {USER}
        assert issuer.fetch_count == 2
        with pytest.raises(UnauthenticatedError, match="does not publish"):
            await authenticator.authenticate(former_token)

    asyncio.run(rotate_key())


def test_silent_issuer_delays_only_tokens_with_an_unknown_key(issuer, monkeypatch):
    async def authenticate_during_outage():
        authenticator = issuer.create_authenticator()
        await authenticator.authenticate(issuer.create_token())
        issuer.is_answering.clear()
        monkeypatch.setattr(oidc, "FETCH_TIMEOUT_S", 1.0)
        waiting = asyncio.create_task(authenticator.authenticate(issuer.create_token(key_id="second")))
        await asyncio.sleep(0)
        for secret in (issuer.create_token(jti="another"), "static"):  # Neither call suspends.
            assert run_synchronously(authenticator.authenticate(secret)).user == USER
        with pytest.raises(UnavailableError, match="cannot fetch the keys"):
            await waiting
        assert (await authenticator.authenticate(issuer.create_token(jti="later"))).user == USER

    asyncio.run(authenticate_during_outage())


def test_silent_name_service_delays_a_static_token_only_once(issuer, monkeypatch):
    has_recovered = threading.Event()
    monkeypatch.setattr(unix_accounts, "read_account", lambda _: has_recovered.wait())

    async def authenticate_twice():
        authenticator = issuer.create_authenticator()
        assert (await authenticator.authenticate("static")).groups is None
        await asyncio.sleep(0.01)
        assert run_synchronously(authenticator.authenticate("static")).groups is None

    try:
        asyncio.run(authenticate_twice())
    finally:
        has_recovered.set()


def test_groups_from_before_an_idle_period_apply_only_if_the_name_service_is_down(monkeypatch):
    is_answering, state = threading.Event(), {"time_s": 0.0, "group": "first"}

    def read_account(_):
        is_answering.wait()
        return unix_accounts.UnixAccount(1000, (state["group"],))

    monkeypatch.setattr(unix_accounts, "read_account", read_account)
    monkeypatch.setattr(unix_accounts, "read_clock_s", lambda: state["time_s"])

    async def find_accounts():
        cache = unix_accounts.AccountCache()
        is_answering.set()
        for group in ("first", "second"):
            state["group"] = group
            assert (await cache.find_account("ana", 60)).groups == (group,)
            state["time_s"] += 70
        is_answering.clear()
        assert await cache.find_account("ana", 0.01) is None
        state["time_s"] += 5
        assert (await cache.find_account("ana", 0.01)).groups == ("second",)

    try:
        asyncio.run(find_accounts())
    finally:
        is_answering.set()


@pytest.mark.parametrize(
    ("text", "expected_cause"),
    [
        ('oidc_issuer = "https://127.0.0.1"', "oidc_audience"),
        ('oidc_issuer = "http://127.0.0.1"\noidc_audience = "nodelease"', "HTTPS"),
    ],
)
def test_unsafe_settings_are_refused(tmp_path, text, expected_cause):
    (tmp_path / "auth.toml").write_text(text)
    with pytest.raises(InvalidInputError, match=expected_cause):
        load_toml(tmp_path / "auth.toml", Auth)


def test_token_works_at_the_scheduler_and_at_a_running_pilot(issuer, start_cluster):
    cluster = start_cluster(1, 1, replicas=1, policy={"urgent_headroom_nodes": 0})
    with open_client(cluster) as client:
        client.start_pilot("tomo", 1)
        client.submit_tasks("tomo", [["true"]])
    edit_site_config(cluster, lambda table: table.update(auth=issuer.settings))
    reload_daemons(cluster)
    with open_client(cluster, secret := issuer.create_token()) as client:
        client.submit_tasks("tomo", [["true"]])
        assert client.request_urgent(["true"], nodes=1, deadline_s=60, walltime_s=60).status == "granted"
        kinds = {event.kind for event in client.list_events() if event.token_id == hash_token(secret)[:16]}
    assert kinds == {"tasks_submitted", "submitted"}
