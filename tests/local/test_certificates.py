import contextlib
import ssl
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509

from nodelease.certificates import create_certificates
from nodelease.protocol.errors import InvalidInputError
from nodelease.transport.tls import Identity, create_context, get_identity

SCHEDULER = Identity("scheduler", "scheduler1")
AGENT = Identity("agent", "node0001")
STORE = Identity("store", "store1")


@pytest.fixture
def tls_directory(tmp_path):
    directory = tmp_path / "tls"
    create_certificates(directory, {SCHEDULER: ["127.1.2.3", "head.test"], AGENT: [], STORE: ["127.1.2.4"]})
    return directory


def run_handshake(tls_directory, server_identity, client_identity, host=None):
    """Return the identities that the server and the client see after a strict handshake in memory."""
    server_context = create_context(str(tls_directory), server_identity, is_server=True)
    client_context = create_context(str(tls_directory), client_identity, is_server=False)
    client_context.check_hostname = host is not None
    for context in (server_context, client_context):
        context.verify_flags |= ssl.VERIFY_X509_STRICT
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    for endpoint in (client, server, client, server):
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    return get_identity(server.getpeercert()), get_identity(client.getpeercert())


@pytest.mark.parametrize("host", [None, "127.1.2.3", "head.test"])
def test_strict_handshake_yields_both_identities(tls_directory, host):
    assert run_handshake(tls_directory, SCHEDULER, AGENT, host) == (AGENT, SCHEDULER)


def test_certificate_is_invalid_for_other_host(tls_directory):
    with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
        run_handshake(tls_directory, SCHEDULER, AGENT, "127.1.2.4")


def test_store_has_separate_authority(tls_directory):
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(tls_directory, SCHEDULER, STORE)
    certificate, authority = (
        x509.load_pem_x509_certificate((tls_directory / name).read_bytes())
        for name in ("store/store1.pem", "store-ca.pem")
    )
    certificate.verify_directly_issued_by(authority)


def test_certificates_survive_wall_clock_step(tls_directory):
    now, step = datetime.now(UTC), timedelta(hours=48)
    certificates = [
        x509.load_pem_x509_certificate(path.read_bytes()) for path in tls_directory.rglob("*.pem")
    ]
    assert len(certificates) == 5
    for certificate in certificates:
        assert certificate.not_valid_before_utc < now - step < now + step < certificate.not_valid_after_utc


def test_only_owner_has_access(tls_directory):
    assert {path.stat().st_mode & 0o077 for path in [tls_directory, *tls_directory.rglob("*")]} == {0}


def test_invalid_name_is_rejected(tmp_path):
    with pytest.raises(InvalidInputError, match="name='a/b'"):
        create_certificates(tmp_path, {Identity("agent", "a/b"): []})
