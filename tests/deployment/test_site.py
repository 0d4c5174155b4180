import contextlib
import json
import shutil
import socketserver
import ssl
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from cryptography import x509
from msgspec.structs import replace

from nodelease.cli.main import run_command
from nodelease.client.config import load_client_config
from nodelease.config import SchedulerReplica, StoreMember, load_site_config
from nodelease.deployment import doctor
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.tokens import hash_token
from nodelease.transport.tls import Identity, create_context

EXAMPLE_PATH = Path(__file__).parents[2] / "deploy" / "site.toml"


def run_site(directory, *arguments):
    return run_command(["site", *map(str, arguments), "--site-dir", str(directory)])


@pytest.fixture
def site(tmp_path):
    shutil.copy(EXAMPLE_PATH, tmp_path)
    assert run_site(tmp_path / "site", "init", "--config", tmp_path / "site.toml") == 0
    assert run_site(tmp_path / "site", "enrol", "cn[01-03]") == 0
    return tmp_path / "site"


def load_contexts(site):
    return (
        create_context(f"{site}/bundles/scheduler1", Identity("scheduler", "scheduler1"), is_server=True),
        create_context(f"{site}/bundles/cn01", Identity("agent", "cn01"), is_server=False),
    )


def is_handshake_accepted(server_context, client_context):
    requests, responses = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(responses, requests)
    server = server_context.wrap_bio(requests, responses, server_side=True)
    for endpoint in (client, server, client, server):
        try:
            endpoint.do_handshake()
        except ssl.SSLWantReadError:
            continue
        except ssl.SSLError:
            return False
    return bool(server.getpeercert())


def test_init_creates_a_matching_token_and_never_replaces_a_site(site):
    config_path = site.parent / "site.toml"
    token = load_client_config(site / "client.toml").token
    assert load_site_config(config_path).admin_token_sha256 == hash_token(token)
    state = (site / "authorities.json").read_bytes()
    assert run_site(site, "init", "--config", config_path) == 2
    assert run_site(site.parent / "other", "init", "--config", config_path) == 2
    assert (site / "authorities.json").read_bytes() == state


def test_agent_bundle_has_only_its_own_key(site):
    bundle = site / "bundles" / "cn02"
    key_paths = [path for path in bundle.rglob("*.pem") if b"PRIVATE KEY" in path.read_bytes()]
    assert key_paths == [bundle / "agent" / "cn02.pem"]
    assert key_paths[0].stat().st_mode & 0o777 == 0o600


def test_consecutive_rotation_stages_interoperate_and_old_keys_end_up_rejected(site):
    first = previous = load_contexts(site)
    trusting_client = None
    for stage in ("trust", "trust", "issue", "issue", "retire", "retire"):
        assert run_site(site, "rotate", stage) == 0
        current = load_contexts(site)
        assert is_handshake_accepted(previous[0], current[1])
        assert is_handshake_accepted(current[0], previous[1])
        previous, trusting_client = current, trusting_client or current[1]
    assert not is_handshake_accepted(previous[0], trusting_client)
    assert not is_handshake_accepted(first[0], previous[1])


def test_rotation_stages_cannot_be_skipped(site):
    assert run_site(site, "rotate", "retire") == 2
    assert run_site(site, "rotate", "issue") == 2
    assert run_site(site, "rotate", "trust") == 0
    assert run_site(site, "rotate", "retire") == 2


@pytest.mark.parametrize("name", ["cn02", "late"])
def test_unfinished_rotation_does_not_claim_to_revoke_a_deleted_bundle(site, name):
    assert run_site(site, "rotate", "trust") == run_site(site, "rotate", "issue") == 0
    assert run_site(site, "enrol", "late") == 0
    context = create_context(f"{site}/bundles/{name}", Identity("agent", name), is_server=False)
    shutil.rmtree(site / "bundles" / name)
    assert run_site(site, "rotate", "issue") == run_site(site, "rotate", "retire") == 2
    assert is_handshake_accepted(load_contexts(site)[0], context)
    assert [run_site(site, "rotate", stage) for stage in ("trust", "issue", "retire")] == [0, 0, 0]
    assert not is_handshake_accepted(load_contexts(site)[0], context)


def test_doctor_reports_bad_certificates_and_an_unreachable_scheduler(site, tmp_path):
    tls_directory = tmp_path / "tls"
    shutil.copytree(site / "bundles" / "cn01", tmp_path / "old")
    for stage in ("trust", "issue", "retire"):
        run_site(site, "rotate", stage)
    for bundle in (tmp_path / "old", site / "bundles" / "cn02", site / "bundles" / "cn03"):
        shutil.copytree(bundle, tls_directory, dirs_exist_ok=True)
    shutil.copytree(site / "bundles" / "scheduler1" / "scheduler", tls_directory / "scheduler")
    (tls_directory / "agent" / "cn03.pem").chmod(0o644)
    config_path = tmp_path / "doctor.toml"
    config_path.write_text(  # No server can listen on port 0.
        'tls_directory = "tls"\noutput_directory = "output"\narchive_directory = "archive"\n'
        'store = [{name = "a", address = "127.0.0.1:0", peer_address = "127.0.0.1:0"}]\n'
        'hook = [{name = "c", command = ["/nonexistent"]}]\n'
        'scheduler = [{name = "b", address = "127.0.0.1:0", http_address = "127.0.0.1:0"}]\n'
    )
    command = [sys.executable, "-m", "nodelease", "doctor", "--config", config_path, "--json"]
    result = subprocess.run(command, capture_output=True, check=False)
    assert result.returncode == 1, result.stderr
    statuses = {finding["check"]: finding["status"] for finding in json.loads(result.stdout)}
    assert statuses.pop("containment") != "error"
    assert statuses == {
        "certificate agent/cn01.pem": "error",
        "certificate agent/cn02.pem": "ok",
        "certificate agent/cn03.pem": "error",
        "certificate scheduler/scheduler1.pem": "ok",
        "output_directory": "error",
        "archive_directory": "error",
        "hook c": "error",
        "scheduler b": "error",
    }
    shutil.rmtree(tls_directory / "agent")
    result = subprocess.run(command, capture_output=True, check=False)
    assert "output_directory" in {finding["check"] for finding in json.loads(result.stdout)}


def test_doctor_names_a_wrong_address_in_a_certificate(site, tmp_path):
    """The certificates are for the example's host names, and the configuration has 127.0.0.1."""
    tls_directory = tmp_path / "tls"
    for name in ("store1", "scheduler1"):
        shutil.copytree(site / "bundles" / name, tls_directory, dirs_exist_ok=True)
    with (
        serve_tls(tls_directory / "store/store1.pem") as store,
        serve_tls(tls_directory / "scheduler/scheduler1.pem") as scheduler,
    ):
        config = replace(
            load_site_config(EXAMPLE_PATH),
            tls_directory=str(tls_directory),
            output_directory=str(tmp_path),
            archive_directory=None,
            store=[StoreMember(name="store1", address=store, peer_address="127.0.0.1:0")],
            scheduler=[SchedulerReplica(name="scheduler1", address="127.0.0.1:0", http_address=scheduler)],
        )
        details = {finding.check: finding.detail for finding in doctor.check_machine(config)}
    expected = f"it is valid for head1.example.org, not for the configured address {store}"
    assert details["certificate store/store1.pem"].startswith(expected)
    rejection = "its certificate is rejected: IP address mismatch, certificate is not valid for '127.0.0.1'"
    assert f"{store}: {rejection}" in details["store store1"]
    assert f"{scheduler}: {rejection}" in details["scheduler scheduler1"]


@contextlib.contextmanager
def serve_tls(certificate_path):
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(certificate_path)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                context.wrap_socket(self.request, server_side=True).close()

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def test_only_the_certificate_that_browsers_see_has_apples_limit(site):
    def read_validity(path):
        certificate = x509.load_pem_x509_certificate((site / "bundles" / path).read_bytes())
        return certificate.not_valid_after_utc - certificate.not_valid_before_utc

    assert 800 < read_validity("scheduler1/scheduler/scheduler1.pem").days < 825
    assert read_validity("cn01/agent/cn01.pem").days > 3650


@pytest.mark.parametrize(
    ("programs", "expected_status"), [(["etcd"], "warning"), (["etcd", "etcdutl"], "ok")]
)
def test_doctor_looks_for_the_restore_program(site, tmp_path, monkeypatch, programs, expected_status):
    for name in programs:
        (tmp_path / name).touch(0o755)
    monkeypatch.setenv("NODELEASE_ETCD", str(tmp_path / "etcd"))
    monkeypatch.setattr(doctor, "_check_store", lambda _: [])
    config = replace(load_site_config(EXAMPLE_PATH), tls_directory=str(site / "bundles/store1"), scheduler=[])
    statuses = {finding.check: finding.status for finding in doctor.check_machine(config)}
    assert statuses["restore program"] == expected_status


@pytest.mark.parametrize(
    ("original", "replacement", "expected"),
    [
        ('"store2"', '""', "store[1].name='' is not a valid name"),
        ('"scheduler3"', '"scheduler1"', "scheduler[2].name='scheduler1' duplicates scheduler[0].name"),
        ("org:7421", "org", "scheduler[0].http_address='head1.example.org' is not of the form"),
        ("org:7420", "org:2379", "scheduler[0].address='head1.example.org:2379' duplicates store[0].address"),
        ('admin_user = "nobody"', "store_quota_mb = 3", "store_quota_mb=3 must be at least 16"),
        (
            'admin_user = "nobody"',
            "timeouts = {node_lease_s = -1}",
            "timeouts.node_lease_s=-1 must be greater than 0",
        ),
        ('admin_user = "nobody"', 'admin_token_sha256 = "secret"', "admin_token_sha256 is not a SHA-256"),
    ],
)
def test_configuration_error_names_the_key_and_value(tmp_path, original, replacement, expected):
    path = tmp_path / "site.toml"
    path.write_text(EXAMPLE_PATH.read_text().replace(original, replacement))
    with pytest.raises(InvalidInputError) as error:
        load_site_config(path)
    assert expected in str(error.value)


def test_rotation_does_not_start_while_an_earlier_one_is_unfinished(site):
    assert run_site(site, "rotate", "trust") == run_site(site, "rotate", "issue") == 0
    shutil.rmtree(site / "bundles/cn02")
    assert run_site(site, "rotate", "trust") == 2
