"""`nodelease login`, through real MUNGE daemons on private sockets."""

import asyncio
import contextlib
import getpass
import grp
import json
import os
import secrets
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

import nodelease
from nodelease import (
    AsyncClient,
    Client,
    ForbiddenError,
    InvalidInputError,
    RefusedError,
    UnauthenticatedError,
    munge,
)
from nodelease.api import authentication
from nodelease.api.roles import create_login_principal
from nodelease.api.unix_accounts import UnixAccount
from nodelease.cli.main import run_command
from nodelease.client import session
from nodelease.client.blocking_transport import BlockingTransport
from nodelease.client.config import get_login_path, load_client_config
from nodelease.config import Auth, SiteConfig
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.tokens import Token, TokenSpec, hash_token
from nodelease.verify.waiting import start_thread, wait_until
from tests.administration.support import (
    TIMEOUT_S,
    edit_site_config,
    get_http_addresses,
    kill_leader,
    open_client,
    reload_daemons,
    send_request,
    write_client_config,
)
from tests.mock_api import MemoryStore

GROUP = grp.getgrgid(os.getgid()).gr_name
KEY = os.urandom(32)

pytestmark = pytest.mark.slow


@contextlib.contextmanager
def run_munged(key, *prefix):
    """Yield its socket and its process. The path of a socket must be short."""
    if not shutil.which("munged"):
        pytest.skip("munged is not installed")
    with tempfile.TemporaryDirectory() as directory:
        paths = {name: Path(directory, name) for name in ("key", "pid", "log", "seed", "socket")}
        paths["key"].touch(0o600)
        paths["key"].write_bytes(key)
        options = [f"--{name}{'' if name == 'socket' else '-file'}={path}" for name, path in paths.items()]
        with subprocess.Popen(
            [*prefix, "munged", "--foreground", "--force", *options], start_new_session=True
        ) as process:
            try:
                wait_until(paths["socket"].exists, TIMEOUT_S, "munged")
                yield str(paths["socket"]), process
            finally:
                os.killpg(process.pid, signal.SIGKILL)


@pytest.fixture(scope="module")
def munged():
    with run_munged(KEY) as result:
        yield result


def set_auth(cluster, **auth):
    edit_site_config(cluster, lambda table: table.update(auth=auth))
    assert all(message.startswith("reloaded") for message in reload_daemons(cluster).values())


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(1, 1, replicas=3, policy={"urgent_headroom_nodes": 0})


@pytest.fixture
def cluster(module_cluster, munged, monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    set_auth(module_cluster, munge_socket=munged[0], urgent_groups=[GROUP], urgent_node_quota=1)
    return module_cluster


def create_credential(cluster, socket_path, **fields):
    secret, authorities = (
        secrets.token_hex(32),
        munge.list_authority_digests(load_client_config(cluster.client_config_path).ca_file),
    )
    payload = {
        "purpose": "nodelease-login",
        "sha256": hash_token(secret),
        "authorities": authorities,
    } | fields
    return munge.encode_credential(json.dumps(payload).encode(), socket_path)


def post_credential(cluster, credential):
    return send_request(
        cluster,
        get_http_addresses(cluster)[1],
        "POST",
        "/v1/login",
        {"credential": credential},
        secret="none",
    )


def test_login_gives_the_role_of_the_groups_until_its_revocation(cluster, munged, capsys):
    path = write_client_config(cluster, None)
    with pytest.raises(InvalidInputError, match="run `nodelease login`"):
        Client(path)
    assert (
        run_command(["login", f"--munge-socket={munged[0]}", "--lifetime=9d", "--json", f"--config={path}"])
        == 0
    )
    token = json.loads(capsys.readouterr().out)
    assert (token["user"], token["role"], token["urgent_node_quota"]) == (getpass.getuser(), "urgent", 1)
    assert token["lifetime_s"] == 12 * 3600
    assert get_login_path(load_client_config(path)).stat().st_mode & 0o777 == 0o600
    kill_leader(cluster)
    with Client(path, timeout_s=TIMEOUT_S) as client, open_client(cluster) as admin:
        assert not any("token" in warning for warning in client.get_status().warnings)
        client.start_pilot("tomo", 1)
        client.submit_tasks("tomo", [["true"]])
        with pytest.raises(ForbiddenError):
            client.list_tokens()
        kinds = [event.kind for event in admin.list_events() if event.token_id == token["id"]]
        assert {"logged_in", "submitted", "tasks_submitted"} <= set(kinds)
        admin.revoke_token(token["id"])
        with pytest.raises(UnauthenticatedError, match="revoked"):
            wait_until(lambda: not client.get_status(), TIMEOUT_S, "the revocation")


def test_expired_token_is_refused_but_a_running_program_renews_its_own(cluster, munged, monkeypatch):
    path = write_client_config(cluster, None)
    _, token = nodelease.login(path, lifetime_s=1, munge_socket=munged[0])
    monkeypatch.setattr(session, "MIN_RENEWAL_INTERVAL_S", 0.5)
    running_clients = Client(path, timeout_s=TIMEOUT_S), AsyncClient(path, timeout_s=TIMEOUT_S)
    monkeypatch.setattr(session, "MIN_RENEWAL_INTERVAL_S", 3600)
    time.sleep(max(0.5, token.expiry_time - time.time()))
    with (
        Client(path) as client,
        pytest.raises(UnauthenticatedError, match=r"expired .* run `nodelease login`"),
    ):
        client.get_status()

    async def get_status():
        async with running_clients[1] as client:
            return (await asyncio.gather(*(client.get_status() for _ in range(150))))[-1]

    with running_clients[0] as client:
        assert client.get_status().node_count == asyncio.run(get_status()).node_count == 1


def test_programs_share_one_renewal_until_the_next_login(cluster, munged, monkeypatch):
    path, secrets_in_use = write_client_config(cluster, None), []
    for client_count in (3, 1):
        nodelease.login(path, lifetime_s=600, munge_socket=munged[0])
        for _ in range(client_count):
            config = load_client_config(path)
            transport = BlockingTransport(config)
            client_session, deadline_s = session.Session(config, transport, None), read_clock_s() + TIMEOUT_S
            monkeypatch.setattr("nodelease.client.login.FILE_TIMEOUT_S", TIMEOUT_S)
            client_session._expiry_time = time.time()  # The renewal then has no short timeout.
            run_synchronously(client_session._renew_login(deadline_s))
            secrets_in_use.append(transport.headers["Authorization"])
            run_synchronously(client_session.close())
    assert [secrets_in_use.count(each) for each in secrets_in_use] == [3, 3, 3, 1]


def test_login_near_its_expiry_is_renewed_without_waiting_for_a_blocked_munged(cluster, munged, monkeypatch):
    path, is_released, calls = write_client_config(cluster, None), threading.Event(), []
    nodelease.login(path, munge_socket=munged[0])
    config, now = load_client_config(path), time.time()

    def block_encoding(*_):
        calls.append("started")
        is_released.wait(TIMEOUT_S)
        calls.append("ended")
        raise UnauthenticatedError("munged has failed")

    monkeypatch.setattr(munge, "encode_credential", block_encoding)
    monkeypatch.setattr(session, "time", SimpleNamespace(time=lambda: now))
    now = config.expiry_time - 10
    with Client(path, timeout_s=TIMEOUT_S) as client:
        now += 6
        assert client.get_status().node_count == 1
        assert wait_until(lambda: calls, TIMEOUT_S, "the renewal") == ["started"]
    is_released.set()


def test_replayed_credential_is_refused_also_by_another_munged(cluster, munged):
    credential = create_credential(cluster, munged[0])
    assert post_credential(cluster, credential)[0] == 200
    answers = [post_credential(cluster, credential)]
    with run_munged(KEY) as (socket_path, _):
        set_auth(cluster, munge_socket=socket_path)
        answers.append(post_credential(cluster, credential))
    assert [(status, "replayed" in body["message"]) for status, body in answers] == [(401, True)] * 2


def test_forged_foreign_and_expired_credentials_are_refused(cluster, munged):
    if not shutil.which("faketime"):
        pytest.skip("faketime is not installed")
    valid = create_credential(cluster, munged[0])
    with (
        run_munged(os.urandom(32)) as (foreign_socket, _),
        run_munged(KEY, "faketime", "-f", "-1h") as (late_socket, _),
    ):
        cases = [
            (valid[:80] + ("A" if valid[80] != "A" else "B") + valid[81:], "invalid credential"),
            ("MUNGE:text:", "MUNGE rejects"),
            (create_credential(cluster, foreign_socket), "invalid credential"),
            (create_credential(cluster, late_socket), "expired credential"),
            (create_credential(cluster, munged[0], authorities=["0" * 64]), "for another site"),
            (create_credential(cluster, munged[0], role="admin"), "not that of a login"),
            (munge.encode_credential(b"", munged[0]), "not that of a login"),  # As another program's.
        ]
    with open_client(cluster) as client:
        tokens = client.list_tokens()
        for credential, expected_cause in cases:
            status, body = post_credential(cluster, credential)
            assert status == 401 and expected_cause in body["message"]
        assert client.list_tokens() == tokens


def test_stopped_munged_delays_only_logins(cluster, munged):
    credential = create_credential(cluster, munged[0])
    with run_munged(KEY) as (socket_path, process), open_client(cluster) as client:
        set_auth(cluster, munge_socket=socket_path)
        process.send_signal(signal.SIGSTOP)
        logins = [start_thread(lambda: post_credential(cluster, credential)) for _ in range(8)]
        assert client.create_token("nobody")[1].user == "nobody"
        assert {login.result()[0] for login in logins} == {503}
    set_auth(cluster)
    status, body = post_credential(cluster, credential)
    assert status == 403 and "no munge_socket" in body["message"]


def create_config(**auth):
    return SiteConfig(store=[], scheduler=[], tls_directory="", output_directory="", auth=Auth(**auth))


GROUPS = {"admin_groups": ("ops",), "urgent_groups": ("beam",), "viewer_groups": ("guests",)}


@pytest.mark.parametrize(
    ("user_groups", "account", "expected_role"),
    [
        (None, UnixAccount(1000, ("beam", "ops")), "admin"),
        (None, UnixAccount(1000, ("beam", "guests")), "urgent"),
        (None, UnixAccount(1000, ("guests",)), "viewer"),
        (None, UnixAccount(1000, ()), "user"),
        (("staff",), UnixAccount(1000, ("staff", "guests")), "user"),
        (("staff",), UnixAccount(1000, ("other",)), None),
        (None, UnixAccount(0, ("ops",)), None),
        (None, UnixAccount(999, ()), None),
        (None, UnixAccount(65534, ()), None),
        (None, UnixAccount(None, ()), None),
    ],
)
def test_role_is_the_highest_of_the_groups(user_groups, account, expected_role):
    config = create_config(user_groups=user_groups, **GROUPS)
    with pytest.raises(ForbiddenError) if expected_role is None else contextlib.nullcontext():
        assert create_login_principal(config, "ana", account).role == expected_role


def test_logins_are_limited_and_deleted_after_their_expiry():
    store, now = MemoryStore(), time.time()
    authenticator = authentication.Authenticator(create_config(), store)

    async def add_login(user, create_time):
        digest = secrets.token_hex(32)
        fields = {"urgent_node_quota": None, "create_time": create_time, "lifetime_s": 60, "is_login": True}
        await authenticator.add_login_token(digest, Token(id=digest[:16], user=user, role="user", **fields))

    async def add_logins():
        await add_login("former", now - 7200)
        for _ in range(authentication.MAX_USER_LOGIN_COUNT):
            await add_login("ana", now)
        with pytest.raises(RefusedError, match="recent logins"):
            await add_login("ana", now)
        await authenticator.revoke_token((await authenticator.list_tokens())[-1].id)
        await add_login("ana", now)
        await add_login("bob", now)
        return {token.user for token in await authenticator.list_tokens()}

    assert asyncio.run(add_logins()) == {"ana", "bob"}


def test_default_admin_user_cannot_log_in():
    """Any daemon may run as `nobody`, who would own the first admin token's work."""
    with pytest.raises(ForbiddenError, match="system account"):
        create_login_principal(create_config(), "nobody", UnixAccount(65534, ()))


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_login_with_the_id_of_another_token_does_not_shield_it_from_its_revocation(is_concurrent):
    """The client chooses the digest, of which the id is a prefix."""
    store, digest = MemoryStore(), hash_token("secret")
    authenticator = authentication.Authenticator(create_config(), store)
    fields = {"urgent_node_quota": None, "create_time": time.time(), "lifetime_s": 60, "is_login": True}
    login = digest[:16].ljust(64, "0"), Token(id=digest[:16], user="eve", role="user", **fields)

    async def revoke_token():
        if is_concurrent:
            await authenticator.add_login_token(*login)
        await authenticator.create_token(TokenSpec(sha256=digest, user="eve", role="admin"))
        if not is_concurrent:
            with pytest.raises(UnauthenticatedError, match="its token exists"):
                await authenticator.add_login_token(*login)
        await authenticator.revoke_token(digest[:16])
        with pytest.raises(UnauthenticatedError, match="revoked"):
            await authenticator.authenticate("secret")

    asyncio.run(revoke_token())
