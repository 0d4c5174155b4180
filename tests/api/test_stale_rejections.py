"""A process that has been replaced, and does not know it yet, rejects no call by its stale state."""

import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from nodelease.pilot import task_routes
from nodelease.protocol.errors import (
    ConflictError,
    ForbiddenError,
    InvalidInputError,
    NotFoundError,
    RefusedError,
    UnavailableError,
)
from nodelease.protocol.resources import Principal
from nodelease.scheduler.api.backend import ApiCall, Target
from nodelease.scheduler.api.dispatcher import Dispatcher


def create_rejecting_endpoint(module, error_type, monkeypatch):
    monkeypatch.setattr(module, "get_principal", lambda _: Principal("alice", "user"))
    monkeypatch.setattr(module, "get_body_bytes", lambda *_: 0)
    return Mock(call_function=AsyncMock(side_effect=error_type("stale")))


@pytest.mark.parametrize(
    "error_type", [InvalidInputError, NotFoundError, ConflictError, RefusedError, ForbiddenError]
)
def test_deposed_leader_rejects_no_call(error_type):
    replica = Mock()
    replica.leader.create_view.side_effect = error_type("stale")
    call = ApiCall(1, "GET /v1/loans", Principal("alice", "user"), Target("/v1/loans", {}))
    replica.leader.wait_for_commit = AsyncMock(side_effect=UnavailableError("deposed"))
    with pytest.raises(UnavailableError, match="deposed"):
        asyncio.run(Dispatcher(replica, Mock(), Mock(), Mock()).serve_call(call))
    replica.leader.create_view.assert_called()


def test_replaced_pilot_reports_no_conflict(monkeypatch):
    endpoint = create_rejecting_endpoint(task_routes, ConflictError, monkeypatch)
    service = MagicMock(wait_for_commit=AsyncMock(side_effect=UnavailableError("replaced")))
    tasks = Mock(wait_for_user=AsyncMock(return_value="alice"))
    request = Mock(match_info={"name": service.name})
    with pytest.raises(UnavailableError, match="replaced"):
        asyncio.run(task_routes.TaskRoutes(service, tasks)._serve_request(endpoint, request))
