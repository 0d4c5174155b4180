"""When the leader asks etcd to move Raft's leadership."""

import asyncio
from types import SimpleNamespace

import pytest
from aetcd import rpc

from nodelease.scheduler.service.disk_monitor import DiskMonitor
from tests.scheduler.test_leadership import compare_disks


def create_channel(name, member_id, state, moves):
    async def get_status():
        header = rpc.ResponseHeader(member_id=member_id)
        status = rpc.StatusResponse(
            header=header, leader=int(state != "electing"), isLearner=state == "learner"
        )
        return None if state == "down" else status

    async def move_leader(request, **_):
        moves.append((name, request.targetID))

    maintenance = SimpleNamespace(MoveLeader=move_leader)
    return SimpleNamespace(member=SimpleNamespace(name=name), get_status=get_status, maintenance=maintenance)


@pytest.mark.parametrize(
    ("state", "expected_moves"), [("voter", [("a", 3)]), ("down", []), ("learner", []), ("electing", [])]
)
def test_raft_leader_is_asked_once_and_only_if_all_members_vote(state, expected_moves):
    moves = []
    members = [("a", 1, "voter"), ("b", 2, state), ("c", 3, "voter")]
    monitor = DiskMonitor(None, "a", SimpleNamespace(channels=[create_channel(*m, moves) for m in members]))
    monitor.comparison = compare_disks(4 * [(0.4, 0.002, 0.001)])
    for _ in range(2):
        asyncio.run(monitor._move_leadership())
    assert moves == expected_moves
