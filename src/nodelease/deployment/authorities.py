"""The site directory, which stays with the administrator.

authorities.json  the certificate authorities and their keys
client.toml       the admin token
ca.pem            the authorities that clients trust
bundles/NAME/     the files that the daemon NAME needs in its machine's `tls_directory`
"""

import json
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, Self

import msgspec
from cryptography import x509

from nodelease.certificates import STORE_ROLE, Authority, get_hosts
from nodelease.config import SiteConfig, load_site_config
from nodelease.files import replace_synced_file, write_private_file
from nodelease.protocol.errors import ConflictError, InvalidInputError
from nodelease.protocol.identifiers import split_address, validate_name
from nodelease.protocol.tokens import hash_token
from nodelease.transport.tls import Identity

DaemonKind = Literal["agent", "service", "scheduler", "store"]
RotationStage = Literal["trust", "issue", "retire"]

_STATE_FILE_NAME = "authorities.json"


class _AuthorityPair(msgspec.Struct):
    site_pem: str
    store_pem: str

    @classmethod
    def create(cls) -> Self:
        suffix = secrets.token_hex(4)
        return cls(
            Authority.create(f"nodelease {suffix}").encode_pem(),
            Authority.create(f"nodelease store {suffix}").encode_pem(),
        )


class _State(msgspec.Struct):
    version: Literal[1]
    trusted_pairs: list[_AuthorityPair]  # Two during a rotation, the older first.
    issuer_index: int = 0
    issued_names: list[str] = []  # The bundles that the latest rotation has signed.


def create_site(config_path: Path, directory: Path) -> list[str]:
    """Create the authorities, the admin token and the configured daemons' bundles. Return their names."""
    config = load_site_config(config_path)
    if (directory / _STATE_FILE_NAME).exists():
        raise ConflictError(f"{directory} already contains a site's authorities; use `site enrol`")
    if "admin_token_sha256" in _list_keys(config_path):
        raise ConflictError(f"{config_path} already has admin_token_sha256; delete it to create a new site")
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    site = SiteDirectory(directory, _State(1, [_AuthorityPair.create()]))
    site.enrol_daemons("store", [member.name for member in config.store], config=config)
    site.enrol_daemons("scheduler", [replica.name for replica in config.scheduler], config=config)
    token = secrets.token_urlsafe(32)
    endpoints = json.dumps([f"https://{replica.http_address}" for replica in config.scheduler])
    client_text = f'endpoints = {endpoints}\nca_file = "ca.pem"\ntoken = "{token}"\n'
    write_private_file(directory / "client.toml", client_text.encode())
    config_text = config_path.read_text(encoding="utf-8-sig")
    config_path.write_text(f'admin_token_sha256 = "{hash_token(token)}"\n{config_text}', encoding="utf-8")
    site.save_state()
    return site.list_bundles()


def _list_keys(config_path: Path) -> list[str]:
    return list(msgspec.toml.decode(config_path.read_text(encoding="utf-8-sig")))


class SiteDirectory:
    def __init__(self, directory: Path, state: _State) -> None:
        self.bundles_directory = directory / "bundles"
        self._directory = directory
        self._state = state
        self._load_authorities()

    @classmethod
    def open(cls, directory: Path) -> Self:
        path = directory / _STATE_FILE_NAME
        try:
            return cls(directory, msgspec.json.decode(path.read_bytes(), type=_State))
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"cannot read {path}, which `site init` creates: {error}") from None

    def list_bundles(self) -> list[str]:
        return sorted(path.name for path in self.bundles_directory.glob("*/"))

    def enrol_daemons(
        self,
        kind: DaemonKind,
        names: Sequence[str],
        extra_hosts: Sequence[str] = (),
        config: SiteConfig | None = None,
    ) -> None:
        """Write a bundle with new keys for each name. `config` supplies a member's or a replica's hosts."""
        if extra_hosts and len(names) > 1:
            raise InvalidInputError(f"--host={extra_hosts[0]!r} applies to one name, not to {len(names)}")
        hosts_by_name = {
            validate_name("name", name): [*_find_hosts(kind, name, config), *extra_hosts] for name in names
        }
        if self._state.issuer_index:
            self._state.issued_names = sorted({*self._state.issued_names, *hosts_by_name})
            self.save_state()
        for name, hosts in hosts_by_name.items():
            self._issue_certificate(Identity(kind, name), hosts)
            store_path = self.bundles_directory / name / STORE_ROLE / f"{name}.pem"
            # A store member with the same name has written this file already, with its peer hosts.
            if kind in ("scheduler", "service") and not store_path.exists():
                self._issue_certificate(Identity(STORE_ROLE, name), hosts)
            self._write_trust_files(self.bundles_directory / name)

    def rotate_certificates(self, stage: RotationStage) -> None:
        """Advance the rotation. Daemons of two consecutive stages accept each other. A stage can repeat."""
        state = self._state
        is_rotating = len(state.trusted_pairs) == 2
        deleted_names = sorted(set(state.issued_names) - set(self.list_bundles()))
        if stage == "trust":
            if state.issuer_index:  # Its authorities have signed the bundles that were deleted since.
                raise ConflictError(
                    f"{stage=} cannot start a rotation while an earlier one is unfinished; complete that "
                    "with the stage 'retire', and then run all three stages"
                )
            if not is_rotating:
                state.trusted_pairs.append(_AuthorityPair.create())
        elif stage == "issue":
            if not is_rotating:
                raise ConflictError(f"{stage=} must follow the stage 'trust'")
            if state.issuer_index and deleted_names:
                raise ConflictError(
                    f"{stage=} cannot revoke the bundles {deleted_names}, which this rotation has signed; "
                    "complete it with the stage 'retire', and then run all three stages"
                )
            state.issuer_index, state.issued_names = 1, self.list_bundles()
        elif is_rotating:
            if state.issuer_index == 0:
                raise ConflictError(f"{stage=} must follow the stage 'issue'")
            state.trusted_pairs, state.issuer_index = state.trusted_pairs[1:], 0
            state.issued_names = state.issued_names or self.list_bundles()  # Release 0.4.0 records none.
        elif not state.issued_names:
            raise ConflictError(f"{stage=} must follow the stages 'trust' and 'issue'")
        self._load_authorities()
        if stage == "issue":
            for path in sorted(self.bundles_directory.glob("*/*/*.pem")):
                hosts = get_hosts(x509.load_pem_x509_certificate(path.read_bytes()))
                self._issue_certificate(Identity(path.parent.name, path.stem), hosts)
        self.save_state()
        for name in self.list_bundles():
            self._write_trust_files(self.bundles_directory / name)
        if stage == "retire" and deleted_names:
            raise ConflictError(
                f"{stage=} is complete, but has not revoked the bundles {deleted_names}, which were deleted "
                "after the stage 'issue'; distribute the bundles, restart, and then run all three stages"
            )

    def save_state(self) -> None:
        replace_synced_file(self._directory / _STATE_FILE_NAME, msgspec.json.encode(self._state))
        self._write_trust_files(self._directory)

    def _load_authorities(self) -> None:
        pairs = self._state.trusted_pairs
        self._site_authorities = [Authority.decode_pem(pair.site_pem) for pair in pairs]
        self._store_authorities = [Authority.decode_pem(pair.store_pem) for pair in pairs]

    def _issue_certificate(self, identity: Identity, hosts: Sequence[str]) -> None:
        authorities = self._store_authorities if identity.role == STORE_ROLE else self._site_authorities
        try:
            pem = authorities[self._state.issuer_index].issue_certificate(identity, [*dict.fromkeys(hosts)])
        except ValueError as error:
            raise InvalidInputError(f"{hosts=} are not IP addresses or DNS names: {error}") from None
        role_directory = self.bundles_directory / identity.name / identity.role
        role_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_private_file(role_directory / f"{identity.name}.pem", pem)

    def _write_trust_files(self, directory: Path) -> None:
        for file_name, authorities in (
            ("ca.pem", self._site_authorities),
            ("store-ca.pem", self._store_authorities),
        ):
            (directory / file_name).write_bytes(b"".join(entry.certificate_pem for entry in authorities))


def _find_hosts(kind: DaemonKind, name: str, config: SiteConfig | None) -> list[str]:
    if kind in ("agent", "service"):
        return [name]
    if config is None:
        raise InvalidInputError(f"--role={kind} needs --config, which has the addresses of {name=}")
    if kind == "store":
        addresses = {member.name: (member.address, member.peer_address) for member in config.store}
    else:
        addresses = {replica.name: (replica.address, replica.http_address) for replica in config.scheduler}
    if name not in addresses:
        raise InvalidInputError(f"{name=} is not a configured {kind}; expected one of {list(addresses)}")
    return [split_address(address)[0] for address in addresses[name]]
