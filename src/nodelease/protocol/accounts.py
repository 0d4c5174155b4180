"""Bodies of the endpoints for accounts."""

from typing import Annotated

from msgspec import Meta, Struct

from nodelease.protocol.resources import Spec

MAX_MEMBER_COUNT = 10_000


class AccountSpec(Spec, frozen=True, kw_only=True):
    """Creates or changes an account. A field that is absent keeps its value."""

    name: str
    # Users, and Unix groups as "@GROUP". Default: none, so that only administrators can use it.
    members: Annotated[list[str], Meta(max_length=MAX_MEMBER_COUNT)] | None = None
    node_hours: Annotated[float, Meta(ge=0, le=1e15)] | None = None  # The total budget. Default: unlimited.
    is_unlimited: bool = False  # Removes the budget.
    share: Annotated[float, Meta(ge=0.001, le=1e9)] | None = None  # Default: 1, as for each other user.


class Account(Struct, kw_only=True):
    name: str
    members: list[str]
    node_hours: float | None
    used_node_hours: float  # Charged, also for running work.
    share: float
    is_exhausted: bool
