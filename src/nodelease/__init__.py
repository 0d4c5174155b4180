"""Node-by-node negotiation between a cluster scheduler and pilot workflow systems.

The public names load on first use, because every agent imports this package.
"""

import importlib
from typing import TYPE_CHECKING

from nodelease import variable_origins  # noqa: F401 (it must see the program's later imports)

if TYPE_CHECKING:
    from nodelease.client.allocation import Allocation
    from nodelease.client.async_client import AsyncClient
    from nodelease.client.checkpoints import report_checkpoint
    from nodelease.client.client import Client
    from nodelease.client.login import login
    from nodelease.client.task_file import read_task_file
    from nodelease.client.waiting import WaitTimeoutError
    from nodelease.functions.executor import Executor, TaskFailedError
    from nodelease.protocol.errors import (
        ConflictError,
        ExpiredError,
        ForbiddenError,
        InvalidInputError,
        NodeleaseError,
        NotFoundError,
        RefusedError,
        UnauthenticatedError,
        UnavailableError,
    )
    from nodelease.protocol.tasks import TaskSpec
    from nodelease.protocol.workers import NodeOffer, Work, Worker

__all__ = [
    "Allocation",
    "AsyncClient",
    "Client",
    "ConflictError",
    "Executor",
    "ExpiredError",
    "ForbiddenError",
    "InvalidInputError",
    "NodeOffer",
    "NodeleaseError",
    "NotFoundError",
    "RefusedError",
    "TaskFailedError",
    "TaskSpec",
    "UnauthenticatedError",
    "UnavailableError",
    "WaitTimeoutError",
    "Work",
    "Worker",
    "login",
    "read_task_file",
    "report_checkpoint",
]

_MODULES = {
    "Allocation": "client.allocation",
    "AsyncClient": "client.async_client",
    "Client": "client.client",
    "Executor": "functions.executor",
    "NodeOffer": "protocol.workers",
    "TaskFailedError": "functions.executor",
    "TaskSpec": "protocol.tasks",
    "WaitTimeoutError": "client.waiting",
    "Work": "protocol.workers",
    "Worker": "protocol.workers",
    "login": "client.login",
    "read_task_file": "client.task_file",
    "report_checkpoint": "client.checkpoints",
}

if not TYPE_CHECKING:

    def __getattr__(name: str) -> object:
        if name not in __all__:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module(f"{__name__}.{_MODULES.get(name, 'protocol.errors')}"), name)
