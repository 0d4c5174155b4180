"""`nodelease account`."""

from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption, print_result, print_table
from nodelease.cli.connection import open_client
from nodelease.protocol.accounts import Account

NameArgument = Annotated[str, typer.Argument(metavar="NAME")]

app = typer.Typer()


@app.command("set")
def set_account(
    name: NameArgument,
    members: Annotated[
        str | None, typer.Option(metavar="USER,@GROUP", help="All who may use it, besides administrators.")
    ] = None,
    node_hours: Annotated[
        float | None, typer.Option(metavar="N", help="The total budget, with what is used already.")
    ] = None,
    is_unlimited: Annotated[bool, typer.Option("--unlimited", help="Remove the budget.")] = False,
    share: Annotated[
        float | None, typer.Option(metavar="N", help="Its weight in the queue. Default: 1.")
    ] = None,
    config: ConfigOption = None,
) -> None:
    """Create an account, or change the stated values."""
    with open_client(config) as client:
        account = client.set_account(
            name, members=members, node_hours=node_hours, is_unlimited=is_unlimited, share=share
        )
    print_result(account, lambda: _print_accounts([account]))


@app.command("list")
def list_accounts(config: ConfigOption = None) -> None:
    """List the accounts with their budgets."""
    with open_client(config) as client:
        accounts = client.list_accounts()
    print_result(accounts, lambda: _print_accounts(accounts))


@app.command("delete")
def delete_account(name: NameArgument, config: ConfigOption = None) -> None:
    """Delete an account that has no queued or running work. `usage` keeps its charges."""
    with open_client(config) as client:
        print_result(client.delete_account(name), f"{name}: deleted")


def _print_accounts(accounts: list[Account]) -> None:
    rows = (
        (
            account.name,
            "unlimited" if account.node_hours is None else f"{account.node_hours:.10g}",
            f"{account.used_node_hours:.3f}{', exhausted' if account.is_exhausted else ''}",
            f"{account.share:g}",
            ",".join(account.members),
        )
        for account in accounts
    )
    print_table(("NAME", "NODE-HOURS", "USED", "SHARE", "MEMBERS"), rows)
