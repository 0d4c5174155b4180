"""The start gate's decision when the other members have no quorum. See docs/store.md for the argument."""

from collections.abc import Mapping
from typing import Literal

from nodelease.store.wal import DiskState

# A DiskState means that the member is waiting in its own gate.
PeerState = DiskState | Literal["unreachable", "without_leader", "with_leader"]


def find_refusal_reason(name: str, disk: DiskState, peers: Mapping[str, PeerState]) -> str | None:
    """Return why member `name` must not start without a quorum of `peers`, or None if it may.

    Any one disk may be old. The largest minority of least recent logs therefore waits, so that the first
    quorum contains a log with every acknowledged write.
    """
    if disk.is_empty:
        return "its data directory is empty, so it can only join a quorum of the other members"
    if unreachable_names := [peer for peer, state in peers.items() if state == "unreachable"]:
        return f"{', '.join(unreachable_names)} did not respond, and may have writes that this member lacks"
    if "with_leader" in peers.values():
        return "another member reports a Raft leader, but no write has committed"
    waiting = {peer: state for peer, state in peers.items() if isinstance(state, DiskState)}
    same_cluster = {
        peer: state
        for peer, state in waiting.items()
        if state.is_empty or state.cluster_id == disk.cluster_id
    }
    older_count = sum((state.position, peer) < (disk.position, name) for peer, state in same_cluster.items())
    if older_count >= len(peers) // 2:
        return None
    if other_names := sorted(waiting.keys() - same_cluster.keys()):
        return f"the data of {', '.join(other_names)} is from another cluster, backup or generation"
    return "its log is not among the most recent, so it waits for a quorum of the other members"
