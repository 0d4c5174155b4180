"""`nodelease events`."""

import functools
from typing import Annotated

import typer

from nodelease.cli.common import ConfigOption, is_json_output, print_result, print_table
from nodelease.cli.connection import open_client
from nodelease.cli.display import format_nodes, format_time
from nodelease.client.waiting import LONG_POLL_S
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.resources import Event

app = typer.Typer()

_HEADERS = ("SEQUENCE", "TIME", "KIND", "OWNER", "EPOCH", "NODES", "ACTOR", "DETAIL")


@app.command()
def list_events(
    after: Annotated[
        int | None,
        typer.Option(min=0, metavar="SEQUENCE", help="Start after this event. Default: the newest."),
    ] = None,
    limit: Annotated[int, typer.Option(min=1, metavar="N", help="At most this many events.")] = 100,
    node: Annotated[str | None, typer.Option(metavar="NAME", help="Only the events of this node.")] = None,
    actor: Annotated[
        str | None, typer.Option(metavar="USER", help="Only this user's changes, with token and address.")
    ] = None,
    follow: Annotated[bool, typer.Option("--follow", "-f", help="Keep printing new events.")] = False,
    config: ConfigOption = None,
) -> None:
    """Show the history of node ownership, and who has changed what."""
    if follow and is_json_output():
        raise InvalidInputError("--follow never ends, and --json prints one value; poll with --after instead")
    format_event = functools.partial(_format_event, with_source=actor is not None)
    with open_client(config) as client:
        events = client.list_events(after=after, limit=limit, node=node, actor=actor)
        print_result(events, lambda: print_table(_HEADERS, map(format_event, events)))
        while follow:
            after = events[-1].sequence if events else after or 0
            print(end="", flush=True)
            events = client.list_events(after=after, node=node, actor=actor, wait_s=LONG_POLL_S)
            print_table([""] * len(_HEADERS), map(format_event, events))


def _format_event(event: Event, *, with_source: bool) -> tuple[object, ...]:
    nodes, actor = format_nodes(event.nodes), event.actor
    if with_source and event.token_id is not None:
        actor = f"{actor} ({event.token_id} from {event.source_address})"
    return (
        event.sequence,
        format_time(event.time),
        event.kind,
        event.owner,
        event.epoch,
        nodes,
        actor,
        event.detail,
    )
