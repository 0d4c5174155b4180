"""`nodelease site`: the certificate authorities of a site, its daemons' certificates, and its id."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption, SiteConfigOption, print_result, print_table
from nodelease.cli.connection import open_client
from nodelease.cli.display import format_time
from nodelease.config import load_site_config
from nodelease.deployment.authorities import DaemonKind, RotationStage, SiteDirectory, create_site
from nodelease.directory_markers import list_shared_directories, mark_site
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.host_lists import expand_host_list, format_host_list
from nodelease.transport.reload_socket import request_reload

app = typer.Typer()

DirectoryOption = Annotated[
    Path, typer.Option("--site-dir", metavar="DIR", help="Holds the authorities' keys and the bundles.")
]


@app.command("init")
def initialize_site(config_path: SiteConfigOption, directory: DirectoryOption) -> None:
    """Create the authorities, the admin token, and bundles for the store members and the schedulers.

    The token is written to DIR/client.toml, and its digest is added to the site configuration.
    """
    with _convert_file_errors(directory):
        _print_bundles(directory, create_site(config_path, directory))


@app.command("mark-directories")
def mark_directories(config_path: SiteConfigOption) -> None:
    """Write the site's id into output_directory and archive_directory, which must be mounted here.

    The configuration gets it too, and daemons use only a directory that has it. A repeated call keeps the id.
    """
    site_id, has_changed = mark_site(config := load_site_config(config_path), config_path)
    text = f"Site {site_id} is marked in {' and '.join(map(str, list_shared_directories(config)))}."
    if has_changed:
        text += f" {config_path} now has that id; copy it to every machine."
    print_result({"site_id": site_id}, text)


@app.command("enrol")
def enrol_daemons(
    host_list: Annotated[str, typer.Argument(metavar="NAMES", help="A host list, such as node[001-300].")],
    directory: DirectoryOption,
    role: Annotated[DaemonKind, typer.Option(case_sensitive=False, help="What the names run.")] = "agent",
    hosts: Annotated[
        list[str] | None,
        typer.Option("--host", help="Another DNS name or IP address of a single daemon. Repeatable."),
    ] = None,
    config_path: Annotated[
        Path | None,
        typer.Option("--config", metavar="FILE", help="The site configuration, for a store or a scheduler."),
    ] = None,
) -> None:
    """Write DIR/bundles/NAME for each name. Copy it into the tls_directory of that machine."""
    names = expand_host_list("names", host_list)
    config = load_site_config(config_path) if config_path else None
    with _convert_file_errors(directory):
        SiteDirectory.open(directory).enrol_daemons(role, names, hosts or (), config)
    _print_bundles(directory, names)


@app.command("rotate")
def rotate_certificates(
    stage: Annotated[RotationStage, typer.Argument(case_sensitive=False)], directory: DirectoryOption
) -> None:
    """Replace the authorities and all certificates, in the stages trust, issue and retire.

    After each stage, distribute the bundles, reload the daemons, and restart the store's members in turn.
    """
    site = SiteDirectory.open(directory)
    with _convert_file_errors(directory):
        site.rotate_certificates(stage)
    _print_bundles(directory, site.list_bundles())


@app.command("reload")
def reload_daemon(
    pid: Annotated[
        int, typer.Argument(metavar="PID", min=1, help="A scheduler, a service host or an agent.")
    ],
) -> None:
    """Make a daemon of this machine read its configuration again, as SIGHUP does, and fail if it cannot."""
    request_reload(pid)
    print_result({"pid": pid}, f"Process {pid} has reloaded its configuration and certificates.")


@app.command("revoke")
def revoke_certificates(
    host_list: Annotated[str, typer.Argument(metavar="NAMES", help="Compute nodes or service hosts.")],
    config: ConfigOption = None,
) -> None:
    """Disconnect these machines, drain their nodes, and refuse their present certificates for good."""
    with open_client(config) as client:
        revocation = client.revoke_certificates(host_list)
    lines = [f"Revoked the certificates of {format_host_list(revocation.names)}."]
    if names := set(revocation.names).difference(revocation.drained_nodes, revocation.service_hosts):
        lines.append(
            f"No connected service host or registered node is named {format_host_list(sorted(names))}."
        )
    if revocation.service_hosts:
        lines.append("A service host also has a key of the store, which only `site rotate` revokes.")
    print_result(revocation, "\n".join(lines))


@app.command("revocations")
def list_revocations(config: ConfigOption = None) -> None:
    """List the revocations of certificates."""
    with open_client(config) as client:
        revocations = client.list_certificate_revocations()
    rows = ((format_time(each.time), format_host_list(each.names)) for each in revocations)
    print_result(revocations, lambda: print_table(("ISSUED BEFORE", "NAMES"), rows))


@contextlib.contextmanager
def _convert_file_errors(directory: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InvalidInputError(f"cannot update the site in --site-dir={directory}: {error}") from None


def _print_bundles(directory: Path, names: list[str]) -> None:
    print_result(
        {"bundles": names}, f"Wrote the bundles of {format_host_list(names)} to {directory}/bundles."
    )
