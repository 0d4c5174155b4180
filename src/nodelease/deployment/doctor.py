"""Checks of one machine. Its certificates determine which daemons it runs, and so which checks apply."""

import asyncio
import math
import os
import shutil
import signal
import socket
import ssl
import tempfile
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from pathlib import Path
from typing import Literal

import aiohttp
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from msgspec import Struct

from nodelease import linux
from nodelease.agent.containment.settings import ContainmentSettings
from nodelease.agent.handles.pool import ContainmentPool
from nodelease.agent.process_tags import compute_daemon_tag
from nodelease.agent.site.logins import LOGIN_DIRECTORY
from nodelease.agent.spool import Spool
from nodelease.certificates import (
    EXPIRY_WARNING_PERIOD,
    STORE_ROLE,
    get_authority_path,
    get_hosts,
    read_expiry,
)
from nodelease.config import BaseHook, SchedulerReplica, SiteConfig, StoreMember
from nodelease.directory_markers import list_shared_directories, read_site_id, require_mounted_directory
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.identifiers import split_address
from nodelease.store.binary import find_restore_program
from nodelease.store.credentials import find_certificate_name, find_credentials
from nodelease.store.disk_metrics import MAX_SYNC_S, measure_sync_times
from nodelease.store.status import get_store_status
from nodelease.store.versions import find_version_defect, is_outdated
from nodelease.transport.tls import Identity

MAX_CLOCK_OFFSET_S = 0.5
CLOCK_SAMPLE_COUNT, CLOCK_SAMPLE_INTERVAL_S = 11, 0.1  # They span a change of the Date header.
REQUEST_TIMEOUT_S = 3.0


class Finding(Struct, frozen=True):
    check: str
    status: Literal["ok", "warning", "error"]
    detail: str


def check_machine(config: SiteConfig) -> list[Finding]:
    paths = sorted(Path(config.tls_directory).glob("*/*.pem"))
    if not paths:
        return [Finding("certificates", "error", f"tls_directory={config.tls_directory} has no certificate")]
    roles = {path.parent.name for path in paths}
    findings = [_check_certificate(config, path) for path in paths]
    if "agent" in roles:
        findings.append(asyncio.run(_check_containment()))  # It forks, so it precedes every thread.
        findings += map(_check_hook, (*config.hook, *config.health_hook))
        findings += _check_logins()
    if roles & {"agent", "scheduler", "service"}:  # The last two serve the output.
        findings.append(_check_directory("output_directory", config.output_directory, config))
    if roles & {"scheduler", "service"} and config.archive_directory is not None:
        findings.append(_check_directory("archive_directory", config.archive_directory, config))
    findings += [asyncio.run(_check_scheduler(config, replica)) for replica in config.scheduler]
    if STORE_ROLE in roles:
        findings += _check_store(config)
    if {member.name for member in config.store} & {p.stem for p in paths if p.parent.name == STORE_ROLE}:
        findings.append(_check_restore_program())
    return findings


def _check_certificate(config: SiteConfig, path: Path) -> Finding:
    check = f"certificate {path.parent.name}/{path.name}"
    authority_path = get_authority_path(path)
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_cert_chain(path)  # Verifies that the key matches.
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        authorities = x509.load_pem_x509_certificates(authority_path.read_bytes())
        issuers = [authority for authority in authorities if authority.subject == certificate.issuer]
        if not issuers:
            return Finding(check, "error", f"its issuer is not in {authority_path}")
        certificate.verify_directly_issued_by(issuers[0])
    except (OSError, ValueError, InvalidSignature) as error:
        return Finding(
            check,
            "error",
            f"cannot verify it with {authority_path}: {str(error) or 'the signature is invalid'}",
        )
    if (mode := path.stat().st_mode & 0o777) & 0o077:
        return Finding(check, "error", f"other accounts can access its key: {mode=:o}, expected 600")
    if mismatch := _find_address_mismatch(
        config, Identity(path.parent.name, path.stem), get_hosts(certificate)
    ):
        return Finding(check, "error", mismatch)
    now, starts_at = datetime.now(UTC), certificate.not_valid_before_utc
    expires_at = read_expiry(path)
    validity = f"valid from {starts_at:%Y-%m-%d} until {expires_at:%Y-%m-%d}"
    if not starts_at <= now <= expires_at:
        return Finding(check, "error", f"{validity}, but this machine's date is {now:%Y-%m-%d}")
    return Finding(check, "warning" if expires_at - now < EXPIRY_WARNING_PERIOD else "ok", validity)


def _find_address_mismatch(config: SiteConfig, identity: Identity, hosts: list[str]) -> str | None:
    """Return why the certificate of a store member or a scheduler does not cover its configured addresses."""
    addresses: dict[Identity, tuple[str, ...]]
    addresses = {Identity(STORE_ROLE, m.name): (m.address, m.peer_address) for m in config.store}
    addresses |= {Identity("scheduler", r.name): (r.http_address,) for r in config.scheduler}
    for address in addresses.get(identity, ()):
        if split_address(address)[0].lower() not in map(str.lower, hosts):
            return (
                f"it is valid for {', '.join(hosts) or 'no host'}, not for the configured address {address}; "
                f"correct the address, or run `nodelease site enrol {identity.name} --role {identity.role}`"
            )
    return None


def _check_directory(key: str, path: str, config: SiteConfig) -> Finding:
    try:
        with tempfile.TemporaryFile(dir=path) as file:
            owner_id = os.fstat(file.fileno()).st_uid
    except OSError as error:
        return Finding(key, "error", f"cannot create a file in {path}: {error.strerror}")
    if owner_id != os.geteuid():
        return Finding(key, "error", f"a new file has {owner_id=}; export it with no_root_squash")
    try:
        require_mounted_directory(Path(path))
        if key == "archive_directory":
            read_site_id(list_shared_directories(config))
    except OSError as error:
        return Finding(key, "error", str(error))
    return Finding(key, "ok", f"{path} is writable")


def _check_hook(hook: BaseHook) -> Finding:
    """It is not run, because the node may have an owner."""
    if (path := shutil.which(hook.command[0])) is None:
        return Finding(f"hook {hook.name}", "error", f"command[0]={hook.command[0]!r} is not executable")
    return Finding(f"hook {hook.name}", "ok", f"{path} is executable")


def _check_logins() -> Iterator[Finding]:
    if LOGIN_DIRECTORY.exists() and (path := Path("/etc/pam.d/sshd")).exists():  # A dedicated agent has run.
        if b"nodelease" in path.read_bytes():
            yield Finding("logins", "ok", f"{path} admits only the node's owner")
        else:
            yield Finding(
                "logins", "warning", f"former owners can log in, because {path} lacks nodelease.pam"
            )


async def _check_containment() -> Finding:
    """Create and destroy a containment, as an agent does for each grant."""
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    linux.set_process_option(linux.PR_SET_CHILD_SUBREAPER, 1)
    with tempfile.TemporaryDirectory() as directory:
        tag = compute_daemon_tag(directory, Identity("agent", "doctor"))
        settings = ContainmentSettings(tag, Spool(Path(directory)), directory)
        pool = ContainmentPool(settings, lambda _: None, lambda _: None, lambda _: None, lambda: None)
        error = await pool.create_first_spare()
        await pool.close()
    if error:
        return Finding("containment", "error", error)
    if os.geteuid() != 0:
        return Finding("containment", "warning", "without root, all commands run under the agent's account")
    return Finding("containment", "ok", "PID namespaces and kernel timers work")


async def _check_scheduler(config: SiteConfig, replica: SchedulerReplica) -> Finding:
    """Verify the replica's certificate as a client does, and compare wall clocks by its Date header."""
    check = f"scheduler {replica.name}"
    try:
        context = ssl.create_default_context(cafile=Path(config.tls_directory, "ca.pem"))
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_S)) as session:
            offset_s = await _measure_clock_offset(session, f"https://{replica.http_address}/", context)
    except (OSError, aiohttp.ClientError) as error:
        return Finding(check, "error", f"{replica.http_address}: {_describe_connection_error(error)}")
    status: Literal["ok", "warning"] = "warning" if abs(offset_s) > MAX_CLOCK_OFFSET_S else "ok"
    return Finding(check, status, f"reachable; the local wall clock's offset from it is {offset_s:+.1f} s")


async def _measure_clock_offset(session: aiohttp.ClientSession, url: str, context: ssl.SSLContext) -> float:
    """Return the offset nearest to 0 that every sample permits. A Date header is rounded down to a second."""
    min_offset_s, max_offset_s = -math.inf, math.inf
    for index in range(CLOCK_SAMPLE_COUNT):
        await asyncio.sleep(CLOCK_SAMPLE_INTERVAL_S if index else 0)
        sent_time = time.time()
        async with session.get(url, ssl=context, allow_redirects=False) as response:
            server_time = parsedate_to_datetime(response.headers["Date"]).timestamp()
            min_offset_s = max(min_offset_s, sent_time - server_time - 1)
            max_offset_s = min(max_offset_s, time.time() - server_time)
            await response.read()
        if min_offset_s >= -MAX_CLOCK_OFFSET_S and max_offset_s <= MAX_CLOCK_OFFSET_S:
            break
    return min(max(0.0, min_offset_s), max_offset_s)


def _describe_connection_error(error: BaseException) -> str:
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        error = error.certificate_error
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"its certificate is rejected: {error.verify_message}"
    if isinstance(error, aiohttp.ClientConnectorError):
        error = error.os_error
    if isinstance(error, ConnectionError) and error.errno:
        return os.strerror(error.errno)  # asyncio replaces the text with one that omits the cause.
    return getattr(error, "strerror", None) or str(error) or "timed out"


def _list_connection_errors(config: SiteConfig, member: StoreMember) -> Iterator[str]:
    """Make a TLS handshake with each address of `member`, because gRPC does not tell why one has failed."""
    credentials = find_credentials(config, find_certificate_name(config))
    context = ssl.create_default_context(cafile=credentials.authority_path)
    context.load_cert_chain(credentials.certificate_path)
    for address in (member.address, member.peer_address):
        host, port = split_address(address)
        try:
            with socket.create_connection((host, port), REQUEST_TIMEOUT_S) as connection:
                context.wrap_socket(connection, server_hostname=host).close()
        except OSError as error:
            yield f"{address}: {_describe_connection_error(error)}"


def _check_restore_program() -> Finding:
    """Only `store restore` runs it, so its absence would show after the loss of the store."""
    try:
        return Finding("restore program", "ok", str(find_restore_program()))
    except NodeleaseError as error:
        return Finding("restore program", "warning", f"`store restore` would fail: {error}")


def _check_store_disks(config: SiteConfig) -> Iterator[Finding]:
    for name, sync_s in sorted(
        asyncio.run(measure_sync_times(config, find_certificate_name(config))).items()
    ):
        detail = f"a sync takes {1000 * sync_s:.1f} ms, and the store needs at most {1000 * MAX_SYNC_S:g} ms"
        yield Finding(f"disk of {name}", "warning" if sync_s > MAX_SYNC_S else "ok", detail)


def _check_store(config: SiteConfig) -> Iterator[Finding]:
    try:
        status = asyncio.run(get_store_status(config, find_certificate_name(config), compares_hashes=True))
    except NodeleaseError as error:
        yield Finding("store", "error", str(error))
        return
    if not status.has_quorum:
        yield Finding("store", "error", "no quorum")
    else:
        yield from _check_store_disks(config)
    for settings, member in zip(config.store, status.members, strict=True):
        check = f"store {member.name}"
        detail = ", ".join([member.state, f"etcd {member.version or 'version unknown'}", *member.errors])
        if member.version is None or member.errors:
            yield Finding(check, "error", "; ".join([detail, *_list_connection_errors(config, settings)]))
        elif defect := find_version_defect(member.version):
            yield Finding(check, "error", f"{detail}; this version {defect}")
        elif is_outdated(member.version):
            yield Finding(
                check, "warning", f"{detail}; outdated, so upgrade to 3.5.37 or later (docs/store.md)"
            )
        else:
            yield Finding(check, "ok" if member.state in ("leader", "follower") else "warning", detail)
