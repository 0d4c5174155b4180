"""The configuration files and certificates of a local cluster."""

import json
import os
import pwd
import re
import secrets
import tomllib
from collections.abc import Mapping, Sequence
from typing import Any

from nodelease.certificates import STORE_ROLE, create_certificates
from nodelease.config import load_site_config
from nodelease.files import write_private_file
from nodelease.local.state_directory import StateDirectory
from nodelease.local.topology import Daemon
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.tokens import hash_token
from nodelease.transport.tls import Identity

# The source address of every loopback connection. etcd requires it in the certificate of a peer.
_SOURCE_HOST = "127.0.0.1"
# The store shares its disk and its processors with all nodes, and no member can lose its machine alone.
_ONE_MACHINE_TIMEOUTS = {"store_election_timeout_s": 0.5}
# The submitter has the same temporary directories as the nodes, and expects a command's files there.
_ONE_MACHINE_NODE_SETTINGS: dict[str, object] = {"private_directories": []}
_CA_FILE_PATTERN = re.compile(r'^ca_file = "/.*/tls/ca\.pem"\n', re.MULTILINE)


def create_config_files(state: StateDirectory, daemons: Sequence[Daemon]) -> None:
    """Write site.toml and client.toml with a new admin token."""
    token = secrets.token_urlsafe(32)
    schedulers = [daemon for daemon in daemons if daemon.kind == "scheduler"]
    site_table = {
        "tls_directory": state.tls_directory.name,
        "output_directory": state.output_directory.name,
        "archive_directory": state.archive_directory.name,
        "admin_token_sha256": hash_token(token),
        "admin_user": _get_user_name(),
        "timeouts": _ONE_MACHINE_TIMEOUTS,
        "store": [
            {"name": daemon.name, "address": daemon.address, "peer_address": daemon.second_address}
            for daemon in daemons
            if daemon.kind == "store"
        ],
        "scheduler": [
            {"name": daemon.name, "address": daemon.address, "http_address": daemon.second_address}
            for daemon in schedulers
        ],
    }
    client_table = {
        "endpoints": [f"https://{daemon.second_address}" for daemon in schedulers],
        "ca_file": str(state.tls_directory / "ca.pem"),
        "token": token,
    }
    write_private_file(state.site_config_path, _format_toml(site_table).encode())
    write_private_file(state.pending_client_config_path, _format_toml(client_table).encode())


def update_site_config(state: StateDirectory, **sections: Mapping[str, object]) -> None:
    """Merge `sections` into site.toml and validate it. An invalid setting leaves the file unchanged."""
    load_site_config(state.site_config_path)
    if not any(sections.values()):
        return
    table = _read_site_table(state)
    for name, settings in sections.items():
        table[name] = {**table.get(name, {}), **settings}
    candidate_path = state.site_config_path.with_suffix(".toml.new")
    write_private_file(candidate_path, _format_toml(table).encode())
    try:
        load_site_config(candidate_path)
    except InvalidInputError as error:
        candidate_path.unlink()
        settings_text = ", ".join(
            f"{name}.{key}={value!r}" for name in sections for key, value in sections[name].items()
        )
        cause = str(error).partition(f"{candidate_path}: ")[2]
        raise InvalidInputError(f"invalid settings {settings_text}: {cause}") from None
    candidate_path.replace(state.site_config_path)


def update_client_config(state: StateDirectory) -> None:
    """Adapt the absolute `ca_file` to a state directory that was moved or copied."""
    if state.client_config_path.exists():
        text = state.client_config_path.read_text(encoding="utf-8-sig")
        line = _format_toml({"ca_file": str(state.tls_directory / "ca.pem")})
        if (new_text := _CA_FILE_PATTERN.sub(lambda _: line, text)) != text:
            write_private_file(state.client_config_path, new_text.encode())


def add_node_defaults(state: StateDirectory) -> None:
    """Add the `[node]` settings of a local cluster that site.toml lacks."""
    settings = _read_site_table(state).get("node", {})
    update_site_config(
        state, node={key: value for key, value in _ONE_MACHINE_NODE_SETTINGS.items() if key not in settings}
    )


def replace_former_node_defaults(state: StateDirectory) -> None:
    """Release 0.5.0 stored a private /dev/shm, but showed the entries that a command named."""
    if list(load_site_config(state.site_config_path).node.private_directories) == ["/dev/shm"]:
        update_site_config(state, node=_ONE_MACHINE_NODE_SETTINGS)


def create_cluster_certificates(
    state: StateDirectory, daemons: Sequence[Daemon], external_agent_names: Sequence[str] = ()
) -> None:
    hosts_by_identity = {Identity("agent", name): [_SOURCE_HOST] for name in external_agent_names}
    for daemon in daemons:
        if daemon.kind != "store":
            role = "agent" if daemon.kind == "node" else daemon.kind
            hosts_by_identity[Identity(role, daemon.name)] = [daemon.host]
        if daemon.kind != "node":
            hosts_by_identity[Identity(STORE_ROLE, daemon.name)] = [daemon.host, _SOURCE_HOST]
    create_certificates(state.tls_directory, hosts_by_identity)


def _read_site_table(state: StateDirectory) -> dict[str, Any]:
    return tomllib.loads(state.site_config_path.read_text(encoding="utf-8-sig"))


def _get_user_name() -> str:
    try:
        return pwd.getpwuid(os.getuid()).pw_name if os.getuid() else "root"
    except KeyError:
        return str(os.getuid())


def _format_toml(table: Mapping[str, Any]) -> str:
    """Format values, tables and arrays of tables. JSON's scalars and arrays are valid TOML."""
    lines, sections = [], []
    for key, value in table.items():
        if isinstance(value, dict):
            sections.append(f"\n[{key}]\n{_format_toml(value)}")
        elif isinstance(value, list) and value and isinstance(value[0], dict):
            sections.extend(f"\n[[{key}]]\n{_format_toml(element)}" for element in value)
        else:
            lines.append(f"{key} = {json.dumps(value, ensure_ascii=False)}\n")
    return "".join(lines + sections)
