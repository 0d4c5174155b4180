"""Bodies of the endpoints for maintenance windows. Every `*_time` is Unix time."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from nodelease.protocol.resources import MAX_NODE_COUNT, PositiveDuration, Spec


class MaintenanceSpec(Spec, frozen=True, kw_only=True):
    name: str  # Chosen by the client, so that a retry is the same window.
    nodes: Annotated[list[str], Meta(min_length=1, max_length=MAX_NODE_COUNT)]
    # If it has passed, or would cut a pilot's notice short, the window starts as soon as the notice allows.
    start_time: Annotated[float, Meta(ge=0, le=2**33)]
    duration_s: PositiveDuration  # From `start_time`.
    reason: Annotated[str, Meta(max_length=1000)] = ""


class MaintenanceWindow(Struct, kw_only=True):
    name: str
    state: Literal["pending", "active"]  # It is deleted at `end_time`.
    nodes: list[str]
    start_time: float
    end_time: float
    reason: str
    unconfirmed_nodes: list[str]  # While it is active: those that no agent has proven empty.
    pilots_below_minimum: list[str]  # Those whose other nodes are fewer than their `min_nodes`.
