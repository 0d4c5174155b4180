"""`nodelease store`: running, inspecting, backing up and recovering the store."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from nodelease.cli.common import SiteConfigOption, print_fields, print_result, print_table
from nodelease.config import load_site_config
from nodelease.directory_markers import expect_site_id
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.store.backup import Backup, create_site_backup, restore_backup
from nodelease.store.client import StoreClient
from nodelease.store.credentials import find_certificate_name
from nodelease.store.member import override_gate, run_member
from nodelease.store.status import StoreStatus, get_store_status

app = typer.Typer(help="Run, inspect, back up and recover the store.")

NameOption = Annotated[
    str, typer.Option("--name", metavar="NAME", help="The member, as in the configuration.")
]
DataDirectoryOption = Annotated[
    Path, typer.Option("--data-dir", metavar="DIR", help="The member's data directory, on a local disk.")
]


@app.command("run")
def run_store(
    config_path: SiteConfigOption,
    name: NameOption,
    data_directory: DataDirectoryOption,
    is_new_cluster: Annotated[
        bool, typer.Option("--new-cluster", help="Create the store. Only for the members' first start.")
    ] = False,
) -> None:
    """Wait until this member can start without losing a write, then become etcd."""
    run_member(load_site_config(config_path), name, data_directory, is_new_cluster=is_new_cluster)


@app.command("status")
def show_status(config_path: SiteConfigOption) -> None:
    """Show the state of each member. The exit code is 4 without a quorum, and 1 if a member is unhealthy."""
    config = load_site_config(config_path)
    status = asyncio.run(get_store_status(config, find_certificate_name(config), compares_hashes=True))
    print_result(status, lambda: _print_status(status))
    if not status.has_quorum:
        raise typer.Exit(UnavailableError.exit_code)
    if any(member.errors or member.state not in ("leader", "follower") for member in status.members):
        raise typer.Exit(NodeleaseError.exit_code)


@app.command("backup")
def back_up_store(
    path: Annotated[Path, typer.Argument(metavar="FILE", help="The file to write.")],
    config_path: SiteConfigOption,
) -> None:
    """Write a consistent snapshot of the running store, and copy archive_directory to FILE.archive."""
    expect_site_id(config := load_site_config(config_path), config_path)

    async def write_backup() -> Backup:
        async with StoreClient(config, find_certificate_name(config)) as client:
            return await create_site_backup(config, client, path)

    backup = asyncio.run(write_backup())
    print_result(backup, f"Wrote revision {backup.revision} of generation {backup.generation} to {path}.")


@app.command("restore")
def restore_store(
    source: Annotated[Path, typer.Argument(help="A backup file, or a stopped member's data directory.")],
    config_path: SiteConfigOption,
    name: NameOption,
    data_directory: DataDirectoryOption,
    generation: Annotated[
        int, typer.Option(metavar="N", help="The same on every member, and higher than any before, from 1.")
    ],
) -> None:
    """Create a member's data from a backup, as a new generation. Run it for every member."""
    from nodelease.pilot.log.queue_log import list_archived_files  # `store run` does not need it.

    expect_site_id(config := load_site_config(config_path), config_path)
    asyncio.run(
        restore_backup(config, name, source, data_directory, generation, list_queue_files=list_archived_files)
    )
    print_result(
        {"name": name, "generation": generation},
        f"Restored {name} as generation {generation}. Restore the other members with the same arguments.",
    )


@app.command("recover")
def recover_member(data_directory: DataDirectoryOption) -> None:
    """Let a waiting member start although another is permanently lost.

    This states that the data directory is the one that the member last ran with. With an older copy,
    acknowledged writes can be lost and epochs issued twice: use `restore` instead.
    """
    raft_term, raft_index = override_gate(data_directory).position
    print_result(
        {"raft_term": raft_term, "raft_index": raft_index},
        f"The member may start once, at Raft term {raft_term} and index {raft_index}.",
    )


def _print_status(status: StoreStatus) -> None:
    quorum = "yes" if status.has_quorum else "no"
    print_fields({"quorum": quorum, "generation": status.generation, "revision": status.revision})
    print_table(
        ("NAME", "ADDRESS", "STATE", "TERM", "INDEX", "QUOTA USED", "VERSION", "ERRORS"),
        (
            (
                member.name,
                member.address,
                member.state,
                member.raft_term,
                member.raft_index,
                None if member.used_bytes is None else f"{member.used_bytes / status.quota_bytes:.0%}",
                member.version,
                "; ".join(member.errors),
            )
            for member in status.members
        ),
    )
