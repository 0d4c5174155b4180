"""Creation of the certificate authorities and the daemons' certificates, in the layout of `transport.tls`."""

import ipaddress
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self, cast

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from nodelease.files import write_private_file
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.revocations import BACKDATING_S
from nodelease.transport.tls import Identity

STORE_ROLE = "store"
BACKDATING = timedelta(seconds=BACKDATING_S)
VALIDITY = timedelta(days=3650)
# Browsers connect to schedulers, and Apple's reject a server certificate that is valid for longer.
BROWSER_VALIDITY = timedelta(days=824) - BACKDATING
EXPIRY_WARNING_PERIOD = timedelta(days=90)


def create_certificates(tls_directory: Path, hosts_by_identity: Mapping[Identity, Sequence[str]]) -> None:
    """Write `ca.pem`, `store-ca.pem` and `ROLE/NAME.pem`, with the certificate and key, for each identity.

    The hosts of an identity are the IP addresses and DNS names in its certificate. The store's authority
    signs the role "store", which store members, schedulers and service hosts need. The authorities' keys
    are not saved.
    """
    authority = Authority.create("nodelease")
    store_authority = Authority.create("nodelease store")
    tls_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_private_file(tls_directory / "ca.pem", authority.certificate_pem)
    write_private_file(tls_directory / "store-ca.pem", store_authority.certificate_pem)
    for identity, hosts in hosts_by_identity.items():
        role_directory = tls_directory / validate_name("role", identity.role)
        role_directory.mkdir(mode=0o700, exist_ok=True)
        issuer = store_authority if identity.role == STORE_ROLE else authority
        path = role_directory / f"{validate_name('name', identity.name)}.pem"
        write_private_file(path, issuer.issue_certificate(identity, hosts))


def get_authority_path(certificate_path: Path) -> Path:
    """Return the file of the authorities that verify `TLS_DIRECTORY/ROLE/NAME.pem`."""
    is_store = certificate_path.parent.name == STORE_ROLE
    return certificate_path.parents[1] / ("store-ca.pem" if is_store else "ca.pem")


def read_expiry(certificate_path: Path) -> datetime:
    """Return when the certificate or its issuer expires, whichever is earlier."""
    certificate = x509.load_pem_x509_certificate(certificate_path.read_bytes())
    authorities = x509.load_pem_x509_certificates(get_authority_path(certificate_path).read_bytes())
    issuers = [authority for authority in authorities if authority.subject == certificate.issuer]
    return min(entry.not_valid_after_utc for entry in (certificate, *issuers))


def get_hosts(certificate: x509.Certificate) -> list[str]:
    """Return the IP addresses and DNS names for which `certificate` is valid."""
    return [
        str(name.value)
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value
    ]


class Authority:
    def __init__(self, key: ec.EllipticCurvePrivateKey, subject: x509.Name) -> None:
        self._key = key
        self._subject = subject
        self.certificate_pem = b""

    @classmethod
    def create(cls, common_name: str) -> Self:
        key = ec.generate_private_key(ec.SECP256R1())
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])
        authority = cls(key, subject)
        authority.certificate_pem = authority._sign(
            authority._create_builder(subject, key, VALIDITY, is_authority=True)
        )
        return authority

    @classmethod
    def decode_pem(cls, pem: str) -> Self:
        certificate = x509.load_pem_x509_certificate(pem.encode())
        key = serialization.load_pem_private_key(pem.encode(), password=None)
        authority = cls(cast(ec.EllipticCurvePrivateKey, key), certificate.subject)
        authority.certificate_pem = certificate.public_bytes(serialization.Encoding.PEM)
        return authority

    def encode_pem(self) -> str:
        """Return the certificate, followed by the key."""
        return (self.certificate_pem + _encode_key(self._key)).decode()

    def issue_certificate(self, identity: Identity, hosts: Sequence[str]) -> bytes:
        """Return a new certificate for both ends of a connection, followed by its key."""
        key = ec.generate_private_key(ec.SECP256R1())
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, identity.role),
                x509.NameAttribute(NameOID.COMMON_NAME, identity.name),
            ]
        )
        usages = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        validity = BROWSER_VALIDITY if identity.role == "scheduler" else VALIDITY
        builder = self._create_builder(subject, key, validity, is_authority=False)
        builder = builder.add_extension(usages, critical=False)
        if hosts:
            names = x509.SubjectAlternativeName([_parse_host(host) for host in hosts])
            builder = builder.add_extension(names, critical=False)
        return self._sign(builder) + _encode_key(key)

    def _create_builder(
        self, subject: x509.Name, key: ec.EllipticCurvePrivateKey, validity: timedelta, *, is_authority: bool
    ) -> x509.CertificateBuilder:
        now = datetime.now(UTC)
        key_usage = x509.KeyUsage(
            digital_signature=True,
            content_commitment=False,
            key_encipherment=False,
            data_encipherment=False,
            key_agreement=False,
            key_cert_sign=is_authority,
            crl_sign=is_authority,
            encipher_only=False,
            decipher_only=False,
        )
        constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
        issuer_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        return (
            x509.CertificateBuilder()
            .subject_name(subject)
            .issuer_name(self._subject)
            .public_key(key.public_key())
            .serial_number(x509.random_serial_number())
            .not_valid_before(now - BACKDATING)
            .not_valid_after(now + validity)
            .add_extension(constraints, critical=True)
            .add_extension(key_usage, critical=True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
            .add_extension(issuer_identifier, critical=False)
        )

    def _sign(self, builder: x509.CertificateBuilder) -> bytes:
        return builder.sign(self._key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def _encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
