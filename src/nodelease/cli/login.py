"""`nodelease login`."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from nodelease.cli.common import ConfigOption, print_result
from nodelease.cli.connection import create_duration_option, parse_duration_option
from nodelease.cli.display import format_time
from nodelease.client.config import find_client_config, load_client_config
from nodelease.client.login import login

app = typer.Typer()


@app.command()
def log_in(
    lifetime: Annotated[str | None, create_duration_option("Expire sooner than the site's limit.")] = None,
    munge_socket: Annotated[
        Path | None,
        typer.Option(metavar="PATH", help="Default: that of client.toml, or of the MUNGE library."),
    ] = None,
    config: ConfigOption = None,
) -> None:
    """Get a short-lived token through MUNGE, which later commands use. --json also prints its secret."""
    secret, token = login(
        config, lifetime_s=parse_duration_option("--lifetime", lifetime), munge_socket=munge_socket
    )
    text = f"Logged in as {token.user} with the role {token.role}, until {format_time(token.expiry_time)}."
    if load_client_config(config).token != secret:
        text += (
            f"\nCommands use the token in {find_client_config(config)} instead, until you delete that line."
        )
    print_result({**msgspec.structs.asdict(token), "token": secret}, text)
