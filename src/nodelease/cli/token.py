"""`nodelease token`."""

import time
from typing import Annotated

import msgspec
import typer

from nodelease.cli.common import ConfigOption, print_fields, print_result, print_table
from nodelease.cli.connection import (
    create_duration_option,
    create_node_count_option,
    open_client,
    parse_duration_option,
)
from nodelease.cli.display import format_time
from nodelease.protocol.resources import Role
from nodelease.protocol.tokens import Token

app = typer.Typer()


@app.command("create")
def create_token(
    user: Annotated[str, typer.Argument(metavar="USER", help="The Unix account that runs its commands.")],
    role: Annotated[
        Role, typer.Option(case_sensitive=False, help="Each role includes the earlier ones.")
    ] = "user",
    urgent_node_quota: Annotated[
        int | None,
        create_node_count_option(
            "The most nodes of the user's open urgent requests. Default: half of the cluster."
        ),
    ] = None,
    lifetime: Annotated[
        str | None, create_duration_option("It expires after this time. Default: 365d.")
    ] = None,
    config: ConfigOption = None,
) -> None:
    """Create a token for a user's client.toml. Its secret is printed only here."""
    with open_client(config) as client:
        secret, token = client.create_token(
            user,
            role,
            urgent_node_quota=urgent_node_quota,
            lifetime_s=parse_duration_option("--lifetime", lifetime),
        )
    fields: dict[str, object] = {"id": token.id, "user": token.user, "role": token.role}
    fields |= {
        "urgent quota": _describe_quota(token),
        "expires": format_time(token.expiry_time),
        "token": secret,
    }
    print_result({**msgspec.structs.asdict(token), "token": secret}, lambda: print_fields(fields))


@app.command("list")
def list_tokens(config: ConfigOption = None) -> None:
    """List the tokens, without their secrets."""
    with open_client(config) as client:
        tokens = client.list_tokens()
    rows = (
        (
            token.id,
            token.user,
            token.role,
            _describe_quota(token),
            format_time(token.create_time),
            _describe_expiry(token),
        )
        for token in tokens
    )
    print_result(
        tokens, lambda: print_table(("ID", "USER", "ROLE", "URGENT QUOTA", "CREATED", "EXPIRES"), rows)
    )


@app.command("revoke")
def revoke_token(token_id: Annotated[str, typer.Argument(metavar="ID")], config: ConfigOption = None) -> None:
    """Revoke a token. Every server rejects it within 5 seconds."""
    with open_client(config) as client:
        token = client.revoke_token(token_id)
    print_result(token, f"revoked token {token.id} of {token.user}")


def _describe_expiry(token: Token) -> str:
    if token.expiry_time is None:
        return "never"
    return f"{format_time(token.expiry_time)}{' (expired)' if token.expiry_time <= time.time() else ''}"


def _describe_quota(token: Token) -> int | str | None:
    if token.role not in ("urgent", "admin"):
        return None
    return token.urgent_node_quota or ("half of the cluster" if token.has_default_quota else "unlimited")
