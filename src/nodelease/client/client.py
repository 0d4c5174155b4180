"""The entry point of the SDK."""

import os
from collections.abc import Iterable
from typing import Self

from nodelease.client.config import load_client_config
from nodelease.client.runs import RunMethods
from nodelease.client.session import Session
from nodelease.client.specs import DurationLike, PathLike, create_spec
from nodelease.client.tasks import TaskMethods
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.resources import Event, Loan, Node, NodeSelection, Role, Status
from nodelease.protocol.tokens import Token, TokenSpec, hash_token


class Client(TaskMethods, RunMethods):
    """A connection to one cluster, safe to share between threads.

    `config_path` defaults to `NODELEASE_CONFIG`, then to the default local cluster. A call is retried across
    failovers for `timeout_s` (default: that of the configuration), and then raises `UnavailableError`.
    """

    def __init__(self, config_path: PathLike | None = None, *, timeout_s: DurationLike | None = None) -> None:
        config = load_client_config(config_path)
        self._session = Session(
            config, config.timeout_s if timeout_s is None else parse_duration("timeout_s", timeout_s)
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the idle connections. A later call opens new ones."""
        self._session.close()

    def get_status(self) -> Status:
        return self._session.request("GET", "/v1/status", Status)

    def list_nodes(self) -> list[Node]:
        return self._session.request("GET", "/v1/nodes", list[Node])

    def drain_nodes(
        self, nodes: str | Iterable[str], *, grace_s: DurationLike | None = None, reason: str = ""
    ) -> list[Node]:
        """Take nodes out of service. `nodes` is a host list or names."""
        selection = create_spec(NodeSelection, nodes=_list_node_names(nodes), grace_s=grace_s, reason=reason)
        return self._session.request("POST", "/v1/nodes/drain", list[Node], selection)

    def resume_nodes(self, nodes: str | Iterable[str]) -> list[Node]:
        selection = create_spec(NodeSelection, nodes=_list_node_names(nodes))
        return self._session.request("POST", "/v1/nodes/resume", list[Node], selection)

    def list_loans(self) -> list[Loan]:
        return self._session.request("GET", "/v1/loans", list[Loan])

    def list_events(
        self,
        *,
        after: int | None = None,
        limit: int | None = None,
        node: str | None = None,
        wait_s: float = 0.0,
    ) -> list[Event]:
        """Return the events that follow sequence number `after`, waiting up to `wait_s` for the first.

        Without `after`, return the newest events.
        """
        query = {"after": after, "limit": limit, "node": node}
        return self._session.request("GET", "/v1/events", list[Event], query=query, wait_s=wait_s)

    def create_token(
        self, user: str, role: Role = "user", *, urgent_node_quota: int | None = None
    ) -> tuple[str, Token]:
        """Return the secret for the user's client.toml and its record. Only its digest is stored."""
        secret = os.urandom(32).hex()
        spec = create_spec(
            TokenSpec,
            sha256=hash_token(secret),
            user=validate_name("user", user),
            role=role,
            urgent_node_quota=urgent_node_quota,
        )
        return secret, self._session.request("POST", "/v1/tokens", Token, spec)

    def list_tokens(self) -> list[Token]:
        return self._session.request("GET", "/v1/tokens", list[Token])

    def revoke_token(self, id: str) -> Token:
        return self._session.request("POST", f"/v1/tokens/{validate_name('id', id)}/revoke", Token)


def _list_node_names(nodes: str | Iterable[str]) -> list[str]:
    if not isinstance(nodes, str):
        return list(nodes)
    from nodelease.client.host_lists import expand_host_list  # Imports ClusterShell, which costs 30 ms.

    return expand_host_list("nodes", nodes)
