"""TLS contexts, and the identity in a peer's certificate.

`tls_directory` holds `ca.pem` and, for each daemon of the machine, `ROLE/NAME.pem` with its certificate
and key. The subject is `OU=ROLE, CN=NAME`. The store has its own authority, so that no agent can reach it.
"""

import ssl
from pathlib import Path
from typing import Any, NamedTuple

from nodelease.protocol.errors import InvalidInputError


class Identity(NamedTuple):
    role: str
    name: str


def create_context(tls_directory: str, identity: Identity, *, is_server: bool) -> ssl.SSLContext:
    """Return a context for mutual TLS. Callers authorize the peer by its `Identity`, not by host name."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    if is_server:
        context.num_tickets = 0
    authority_path = Path(tls_directory, "ca.pem")
    certificate_path = Path(tls_directory, identity.role, f"{identity.name}.pem")
    try:
        context.load_verify_locations(authority_path)
        context.load_cert_chain(certificate_path)
    except OSError as error:
        raise InvalidInputError(f"cannot load {authority_path} and {certificate_path}: {error}") from None
    return context


def get_identity(certificate: dict[str, Any]) -> Identity:
    subject = dict(attribute for name in certificate["subject"] for attribute in name)
    return Identity(subject.get("organizationalUnitName", ""), subject.get("commonName", ""))
