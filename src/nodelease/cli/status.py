"""`nodelease status`."""

import typer

from nodelease.cli.common import ConfigOption, print_fields, print_result
from nodelease.cli.connection import open_client
from nodelease.cli.display import format_counts

app = typer.Typer()


@app.command()
def show_status(config: ConfigOption = None) -> None:
    """Show the state of the cluster, and how many nodes an urgent request could get now."""
    with open_client(config) as client:
        status = client.get_status()
    fields: dict[str, object] = {
        "leader": f"{status.leader} (term {status.term})",
        "nodes": f"{status.node_count} ({format_counts(status.node_counts) or 'none registered'})",
        "available to urgent requests": (
            f"{status.urgent_available_node_count} (headroom {status.urgent_headroom_nodes})"
        ),
        "loaned nodes": status.loaned_node_count,
        "service hosts": status.service_host_count,
        "pilots": format_counts(status.pilot_counts) or "none",
        "tasks": format_counts(status.task_counts) or "none",
        "urgent requests": format_counts(status.urgent_counts) or "none",
        "jobs": format_counts(status.job_counts) or "none",
    }
    print_result(status, lambda: print_fields(fields))
