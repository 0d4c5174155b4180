"""`nodelease loan`."""

import typer

from nodelease.cli.common import ConfigOption, print_result, print_table
from nodelease.cli.connection import open_client
from nodelease.cli.display import format_nodes, format_time

app = typer.Typer()


@app.command("list")
def list_loans(config: ConfigOption = None) -> None:
    """List the accepted loans, with their return times."""
    with open_client(config) as client:
        loans = client.list_loans()
    rows = (
        (loan.id, loan.pilot, format_time(loan.return_time), loan.waiting_owner, format_nodes(loan.nodes))
        for loan in loans
    )
    print_result(loans, lambda: print_table(("ID", "PILOT", "RETURN", "WAITING OWNER", "NODES"), rows))
