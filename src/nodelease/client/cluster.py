"""The SDK's methods for the cluster's state, its nodes and its tokens."""

import os
from collections.abc import Iterable

from nodelease.client.session import RESPONSE_TIMEOUT_S, Session
from nodelease.client.specs import DurationLike, create_spec
from nodelease.client.times import TimeLike, parse_time
from nodelease.protocol.history import NodeHistory, UsageReport
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.pool import PoolReport, PoolState
from nodelease.protocol.resources import Event, Loan, Node, NodeSelection, Overview, Role, Status
from nodelease.protocol.revocations import CertificateRevocation, MachineSelection
from nodelease.protocol.tokens import Token, TokenSpec, hash_token

CHANGE_TIMEOUT_PER_NODE_S = 200e-6  # The leader commits a large drain in parts.
REVOCATION_TIMEOUT_S = 5.0  # The leader answers after the next whole second.
REPLAY_TIMEOUT_S = 10.0  # The leader replays the event log in the gaps between its other work.


class ClusterMethods:
    _session: Session

    async def get_status(self) -> Status:
        return await self._session.request("GET", "/v1/status", Status)

    async def get_overview(self, *, with_nodes: bool = True) -> Overview:
        """Return what the dashboard shows. The roles `user` and `urgent` get only their own work."""
        return await self._session.request(
            "GET",
            "/v1/overview",
            Overview,
            query={"with_nodes": with_nodes},
            response_timeout_s=REPLAY_TIMEOUT_S,
        )

    async def get_node(self, name: str) -> Node:
        return await self._session.request("GET", f"/v1/nodes/{validate_name('node', name)}", Node)

    async def list_nodes(self) -> list[Node]:
        return await self._session.request("GET", "/v1/nodes", list[Node])

    async def drain_nodes(
        self, nodes: str | Iterable[str], *, grace_s: DurationLike | None = None, reason: str = ""
    ) -> list[Node]:
        """Take nodes out of service. `nodes` is a host list or names."""
        selection = create_spec(NodeSelection, nodes=list_node_names(nodes), grace_s=grace_s, reason=reason)
        return await self._change_nodes("drain", selection)

    async def resume_nodes(self, nodes: str | Iterable[str]) -> list[Node]:
        selection = create_spec(NodeSelection, nodes=list_node_names(nodes))
        return await self._change_nodes("resume", selection)

    async def _change_nodes(self, action: str, selection: NodeSelection) -> list[Node]:
        return await self._session.request(
            "POST",
            f"/v1/nodes/{action}",
            list[Node],
            selection,
            response_timeout_s=compute_change_timeout_s(selection.nodes),
            is_ordered=True,
        )

    async def remove_nodes(self, nodes: str | Iterable[str]) -> list[str]:
        """Forget nodes that have no agent and no owner. Return those of them that were in the cluster."""
        selection = create_spec(NodeSelection, nodes=list_node_names(nodes))
        return await self._session.request("POST", "/v1/nodes/remove", list[str], selection, is_ordered=True)

    async def sync_pool(self, report: PoolReport, *, wait_s: float = 0.0) -> PoolState:
        """The call of a bridge to a batch system. It waits up to `wait_s` for a change of the transfers."""
        return await self._session.request("POST", "/v1/pool/sync", PoolState, report, wait_s=wait_s)

    async def list_loans(self) -> list[Loan]:
        return await self._session.request("GET", "/v1/loans", list[Loan])

    async def list_events(
        self,
        *,
        after: int | None = None,
        limit: int | None = None,
        node: str | None = None,
        actor: str | None = None,
        wait_s: float = 0.0,
    ) -> list[Event]:
        """Return the events that follow sequence number `after`, waiting up to `wait_s` for the first.

        Without `after`, return the newest events. `actor` selects those that a user's calls have caused.
        """
        query = {"after": after, "limit": limit, "node": node}
        if actor is not None:
            query["actor"] = validate_name("actor", actor)
        return await self._session.request("GET", "/v1/events", list[Event], query=query, wait_s=wait_s)

    async def get_node_history(self, node: str, *, at: TimeLike | None = None) -> NodeHistory:
        """Return the node's recent ownerships, or the last that started by `at` and the next."""
        path, query = f"/v1/nodes/{validate_name('node', node)}/history", {"at": parse_time("at", at)}
        return await self._session.request(
            "GET", path, NodeHistory, query=query, response_timeout_s=REPLAY_TIMEOUT_S
        )

    async def get_usage(self, *, since: TimeLike | None = None, until: TimeLike | None = None) -> UsageReport:
        """Return node-seconds, completed work and lost work. The default is the whole history."""
        query = {"since": parse_time("since", since), "until": parse_time("until", until)}
        return await self._session.request(
            "GET", "/v1/usage", UsageReport, query=query, response_timeout_s=REPLAY_TIMEOUT_S
        )

    async def create_token(
        self,
        user: str,
        role: Role = "user",
        *,
        urgent_node_quota: int | None = None,
        lifetime_s: DurationLike | None = None,
    ) -> tuple[str, Token]:
        """Return the secret for the user's client.toml and its record. Only its digest is stored.

        For the role `urgent`, `urgent_node_quota` defaults to half of the cluster, or the headroom if more.
        The token expires after `lifetime_s`, by default 365 days.
        """
        secret = os.urandom(32).hex()
        spec = create_spec(
            TokenSpec,
            sha256=hash_token(secret),
            user=validate_name("user", user),
            role=role,
            urgent_node_quota=urgent_node_quota,
            lifetime_s=lifetime_s,
        )
        return secret, await self._session.request("POST", "/v1/tokens", Token, spec)

    async def list_tokens(self) -> list[Token]:
        return await self._session.request("GET", "/v1/tokens", list[Token])

    async def revoke_token(self, id: str) -> Token:
        return await self._session.request("POST", f"/v1/tokens/{validate_name('id', id)}/revoke", Token)

    async def revoke_certificates(self, names: str | Iterable[str]) -> CertificateRevocation:
        """Disconnect these nodes or service hosts, and refuse the certificates that they have by now."""
        spec = create_spec(MachineSelection, names=list_node_names(names))
        return await self._session.request(
            "POST",
            "/v1/certificates/revoke",
            CertificateRevocation,
            spec,
            response_timeout_s=REVOCATION_TIMEOUT_S,
        )

    async def list_certificate_revocations(self) -> list[CertificateRevocation]:
        return await self._session.request("GET", "/v1/certificates/revocations", list[CertificateRevocation])


def compute_change_timeout_s(names: list[str]) -> float:
    return RESPONSE_TIMEOUT_S + CHANGE_TIMEOUT_PER_NODE_S * len(names)


def list_node_names(nodes: str | Iterable[str]) -> list[str]:
    if not isinstance(nodes, str):
        return list(nodes)
    from nodelease.protocol.host_lists import expand_host_list  # Imports ClusterShell, which costs 30 ms.

    return expand_host_list("nodes", nodes)
