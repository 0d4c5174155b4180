"""Bounds of what urgent requests can get. A check uses the bound that is in the scheduler's favor."""

from tests.planner.assignment import count_within_limits
from tests.planner.state import group_nodes


def compute_lower_limits(state, is_counted):
    """Return what each pilot must give up after it has lost the nodes that fail `is_counted`."""
    return {
        pilot.entry.owner: sum(
            node.is_usable
            and not node.is_firmly_held
            and not node.has_window(state.now_s)
            and is_counted(node)
            for node in state.list_nodes_of(pilot.entry.owner)
        )
        - max(
            0,
            pilot.spec.min_nodes
            - sum(node.is_urgent and node.is_usable for node in state.list_nodes_of(pilot.entry.owner)),
        )
        for pilot in state.list_running_pilots()
        if pilot.spec.min_nodes
    }


def count_most_nodes(state, nodes, time_s):
    """Return an upper bound of the `nodes` that a request can have at `time_s`, unless work ends early.

    The scheduler may not know of a fault yet, so a node with one counts.
    """
    limits = {
        pilot.entry.owner: state.count_held_nodes(pilot) - pilot.spec.min_nodes
        for pilot in state.list_running_pilots()
        if pilot.spec.min_nodes and pilot.entry.resource.end_time - pilot.spec.notice_s > time_s
    }
    available_nodes = [
        node
        for node in nodes
        if not node.is_drained and (node.fault or not node.is_firmly_held or _has_ended(node.agent, time_s))
    ]
    return count_within_limits(available_nodes, limits)


def _has_ended(agent, time_s):
    return agent.exit_code is not None or agent.kill_time_s <= time_s


def may_be_met(state, request):
    """Return False if `request` fits only when running work ends early, or not at all."""
    return any(
        count_most_nodes(state, group, request.deadline_s) >= request.min_node_count
        for group in group_nodes(request.matching_nodes, request.spec)
    )


def count_least_available_nodes(state):
    """Return a lower bound of the nodes that a request can get now, beside all other requests."""
    nodes = [node for node in state.nodes.values() if node.is_usable and not node.is_firmly_held]
    nodes = [node for node in nodes if not node.has_window(state.now_s)]
    return (
        count_within_limits(nodes, compute_lower_limits(state, lambda _: True))
        - sum(request.spec.nodes for request in state.pending_requests)
        - sum(r.spec.nodes for r in state.reservations if r.end_time_s > state.now_s)
    )
