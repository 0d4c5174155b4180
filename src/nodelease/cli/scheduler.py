"""`nodelease scheduler`."""

from typing import Annotated

import typer

from nodelease.cli.common import SiteConfigOption
from nodelease.config import load_site_config
from nodelease.protocol.errors import InvalidInputError

app = typer.Typer()


@app.command("run")
def run_replica(
    config: SiteConfigOption,
    name: Annotated[str, typer.Option(help="The name of a scheduler entry of the site configuration.")],
) -> None:
    """Run one scheduler replica in the foreground. SIGHUP reloads its configuration."""
    site_config = load_site_config(config)
    names = [replica.name for replica in site_config.scheduler]
    if name not in names:
        raise InvalidInputError(f"--name={name!r} is not a scheduler of {config}; expected one of {names}")
    from nodelease.scheduler.main import run_scheduler

    run_scheduler(site_config, name, config)
