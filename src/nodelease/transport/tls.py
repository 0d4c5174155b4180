"""TLS contexts, and the identity in a peer's certificate.

`tls_directory` holds `ca.pem` and, for each daemon of the machine, `ROLE/NAME.pem` with its certificate
and key. The subject is `OU=ROLE, CN=NAME`. The store has its own authority, so that no agent can reach it.
"""

import contextlib
import functools
import ssl
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from nodelease.protocol.errors import InvalidInputError

# By the name of an agent or a service host: its certificates that are valid from before this Unix time.
REVOKED_CERTIFICATES: dict[str, float] = {}

_LOADERS: WeakKeyDictionary[ssl.SSLContext, Callable[[], ssl.SSLContext]] = WeakKeyDictionary()


class Identity(NamedTuple):
    role: str
    name: str


def create_context(tls_directory: str, identity: Identity, *, is_server: bool) -> ssl.SSLContext:
    """Return a context for mutual TLS. Callers authorize the peer by its `Identity`, not by host name."""
    return register_context(functools.partial(_load_context, tls_directory, identity, is_server))


def create_https_context(tls_directory: str) -> ssl.SSLContext:
    """Return a context with which to call the HTTP API, as a client does."""
    return register_context(lambda: ssl.create_default_context(cafile=Path(tls_directory, "ca.pem")))


def register_context(load_context: Callable[[], ssl.SSLContext]) -> ssl.SSLContext:
    """Return the context, which each reload replaces by calling `load_context` again."""
    _LOADERS[context := load_context()] = load_context
    return context


def load_contexts() -> Callable[[], None]:
    """Read the files of this process's contexts again. Return a function that makes new connections use them.

    OpenSSL cannot remove an authority from a context, so each context delegates to a new one.
    """
    try:
        contexts = filter(None, (reference() for reference in _LOADERS.keyrefs()))
        successors = [(context, _LOADERS[context]()) for context in contexts]
    except OSError as error:
        raise InvalidInputError(f"cannot load ca.pem: {error}") from None

    def activate_contexts() -> None:
        for context, successor in successors:
            successor.verify_mode = context.verify_mode
            context.wrap_bio = successor.wrap_bio  # type: ignore[method-assign]

    return activate_contexts


def verify_certificate(tls_directory: str, identity: Identity) -> None:
    """Raise unless a peer with the same authorities would accept the certificate as that of `identity`."""
    pipes = (ssl.MemoryBIO(), ssl.MemoryBIO())
    client = _load_context(tls_directory, identity, False).wrap_bio(*pipes)
    server = _load_context(tls_directory, identity, True).wrap_bio(pipes[1], pipes[0], server_side=True)
    path = _get_certificate_path(tls_directory, identity)
    try:
        for end in (client, server, client):
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
    except ssl.SSLError as error:
        raise InvalidInputError(f"peers would reject {path}: {error}") from None
    if (subject := get_identity(client.getpeercert() or {})) != identity and identity.role != "store":
        raise InvalidInputError(f"{path} is the certificate of {subject.role} {subject.name}")


def is_revoked(identity: Identity, get_certificate: Callable[[], dict[str, Any]]) -> bool:
    if identity.name not in REVOKED_CERTIFICATES or identity.role not in ("agent", "service"):
        return False
    return ssl.cert_time_to_seconds(get_certificate()["notBefore"]) < REVOKED_CERTIFICATES[identity.name]


def _get_certificate_path(tls_directory: str, identity: Identity) -> Path:
    return Path(tls_directory, identity.role, f"{identity.name}.pem")


def _load_context(tls_directory: str, identity: Identity, is_server: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    if is_server:
        context.num_tickets = 0
    authority_path = Path(tls_directory, "store-ca.pem" if identity.role == "store" else "ca.pem")
    certificate_path = _get_certificate_path(tls_directory, identity)
    try:
        context.load_verify_locations(authority_path)
        context.load_cert_chain(certificate_path)
    except OSError as error:
        raise InvalidInputError(f"cannot load {authority_path} and {certificate_path}: {error}") from None
    return context


def get_identity(certificate: dict[str, Any]) -> Identity:
    subject = dict(attribute for name in certificate["subject"] for attribute in name)
    return Identity(subject.get("organizationalUnitName", ""), subject.get("commonName", ""))
