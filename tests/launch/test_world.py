"""The state machine of a world, for many nodes on virtual time, and the layout of ranks."""

import math
import random
from collections import Counter, defaultdict, deque
from types import SimpleNamespace

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from nodelease.launch.layout import Step, expand_node_list, select_cpus, select_share
from nodelease.launch.line_buffer import MAX_LINE_BYTES, LineBuffer
from nodelease.launch.step_processes import StepProcesses
from nodelease.launch.world import World
from nodelease.protocol.host_lists import format_ordered_host_list, get_sort_key
from nodelease.protocol.launch import TREE_FANOUT, list_neighbor_indices, list_peer_indices
from tests.hypothesis_settings import UNTIMED_SETTINGS

END_TIMEOUT_S = 2.0


class Tree:
    """Delivers the messages of each link in order, and those of different links in a random order."""

    def __init__(self, node_count, seed=0, ranks_per_node=2):
        node_list = f"n[0-{node_count - 1}]"
        self.worlds = [
            World(Step("s", i, node_count, node_list, ranks_per_node, {})) for i in range(node_count)
        ]
        self.now_s = 0.0
        self.sent_bytes = Counter()
        self.silent_indices = set()
        self._random = random.Random(seed)
        for world in self.worlds:
            for local_rank in range(ranks_per_node):
                world.handle_init(local_rank, 0.0)

    def deliver_messages(self):
        links = defaultdict(deque)
        senders = self.worlds
        while True:
            for world in senders:
                for receiver_index, message in world.outbox:
                    self.sent_bytes[world.step.node_index] += len(msgspec.msgpack.encode(message))
                    if not {world.step.node_index, receiver_index} & self.silent_indices:
                        links[world.step.node_index, receiver_index].append(message)
                world.outbox.clear()
            if not links:
                return
            link = self._random.choice(list(links))
            senders = [self.worlds[link[1]]]
            senders[0].handle_message(link[0], links[link].popleft(), self.now_s)
            if not links[link]:
                del links[link]

    def run_timers(self):
        self.deliver_messages()
        while (timer_s := min(world.get_timer() for world in self.worlds)) < math.inf:
            self.now_s = timer_s
            for world in self.worlds:
                world.handle_timer(timer_s)
            self.deliver_messages()
        assert self.now_s < END_TIMEOUT_S
        return {world.cause for world in self.worlds}


@pytest.mark.parametrize("node_count", [1, 2, 18, 300])
def test_every_node_gets_every_part_of_each_allgather(node_count):
    tree, results = Tree(node_count), defaultdict(list)
    for round_index in range(2):  # A non-blocking fence may start before the previous one has ended.
        for index, world in enumerate(tree.worlds):
            world.start_allgather(b"%d %100d" % (round_index, index), results[index].append, 0.0)
    assert tree.run_timers() == {None}
    expected = [
        [b"%d %100d" % (round_index, index) for index in range(node_count)] for round_index in range(2)
    ]
    assert all([sorted(parts) for parts in results[index]] == expected for index in range(node_count))
    assert max(tree.sent_bytes.values(), default=0) <= (TREE_FANOUT + 1) * 2 * 110 * node_count


@pytest.mark.parametrize("seed", range(10))
def test_crash_is_the_cause_although_the_aborts_that_it_causes_come_first(seed):
    tree = Tree(40, seed)
    crashed_index, *aborting_indices = random.Random(seed).sample(range(40), 6)
    tree.worlds[crashed_index].handle_disconnect(1, 0.0)
    for index in (crashed_index, *aborting_indices):
        tree.worlds[index].handle_abort(0, 1, 0.0)
        tree.worlds[index].handle_exit(0, 1, 0.0)
    tree.deliver_messages()
    tree.worlds[crashed_index].handle_exit(1, -11, 0.0)
    assert tree.run_timers() == {f"rank {2 * crashed_index + 1} on n{crashed_index}: killed by signal 11"}


CASES = {  # Test ID: (events of the last node, expected_cause)
    "no_finalize": ([("exit", 0, 0)], "exit code 0 without MPI_Finalize"),
    "script_goes_on": ([("disconnect", 0)], "its MPI program ended without MPI_Finalize"),
    "two_programs": ([("init", 0)], "two processes called MPI_Init as this rank"),
    "abort": ([("abort", 0, 0), ("exit", 0, -6)], "MPI_Abort with code 0"),
    "late_error": ([("finalize", 0), ("exit", 0, 3)], "exit code 3"),
    "no_second_program": (
        [("finalize", 0), ("finalize", 1), ("exit", 0, 0), ("init", 1)],
        "exit code 0 while",
    ),
}


@pytest.mark.parametrize(("events", "expected_cause"), CASES.values(), ids=CASES)
def test_local_failure_ends_every_node(events, expected_cause):
    tree = Tree(20)
    for name, *arguments in events:
        getattr(tree.worlds[19], f"handle_{name}")(*arguments, *(() if name == "finalize" else (0.0,)))
    [cause] = tree.run_timers()
    assert cause.startswith(f"rank 38 on n19: {expected_cause}")


def test_node_that_has_finished_is_a_failure_only_if_another_waits_for_it():
    tree = Tree(3)
    tree.worlds[0].handle_link_end(2, "", 0.0)
    assert tree.run_timers() == {None}
    tree.worlds[1].start_allgather(b"", pytest.fail, 0.0)
    assert tree.run_timers() == {"n2 has left, and other ranks wait for it"}


def test_subtree_ends_without_the_root():
    tree = Tree(20)
    tree.silent_indices.add(0)
    tree.worlds[19].handle_exit(0, 3, 0.0)
    tree.run_timers()
    assert [index for index, world in enumerate(tree.worlds) if world.cause] == [1, 17, 18, 19]


def test_grants_carry_a_linear_number_of_addresses():
    peers = [list_peer_indices(index, 5000) for index in range(5000)]
    assert sum(map(len, peers)) <= 4 * 5000
    assert all({0, *list_neighbor_indices(index, 5000)} <= set(peers[index]) for index in range(5000))


@UNTIMED_SETTINGS
@given(st.sets(st.from_regex(r"[ab](-?[0-9]{1,3}[xy.]?){0,2}", fullmatch=True), min_size=1, max_size=30))
def test_node_list_expands_in_rank_order(names):
    names = sorted(names, key=get_sort_key)
    assert expand_node_list(format_ordered_host_list(names)) == names


def test_ranks_share_gpus_and_whole_cores():
    assert [select_share("0123", rank, 2) for rank in range(2)] == ["01", "23"]
    assert [select_share("01", rank, 4) for rank in range(4)] == ["0", "0", "1", "1"]
    cores = [[0, 3], [1, 4], [2, 5]]
    assert [select_cpus(cores, rank, 2) for rank in range(2)] == [(0, 3), (1, 4, 2, 5)]
    assert [select_cpus(cores, rank, 6) for rank in range(6)] == [(0,), (3,), (1,), (4,), (2,), (5,)]
    assert select_cpus(cores, 0, 1) == ()


@pytest.mark.parametrize("later_node_index", [0, 2])
def test_only_the_rank_of_the_cause_gives_the_exit_code(later_node_index):
    tree = Tree(3)
    tree.worlds[later_node_index].handle_abort(0, 9, 0.0)
    tree.worlds[2].handle_exit(1, 3, 0.0)
    tree.deliver_messages()
    tree.worlds[1].handle_exit(0, 7, 0.1)
    tree.run_timers()
    messages = []
    processes = SimpleNamespace(_channel=SimpleNamespace(send=messages.append), _signal_ranks=lambda _: None)
    for world in tree.worlds:
        StepProcesses._handle_world_failure(processes, world)
    assert [message.exit_code for message in messages] == [0, 0, 3]


@UNTIMED_SETTINGS
@given(st.lists(st.binary(max_size=20) | st.just(b"\n")))
def test_line_buffer_returns_every_byte_in_whole_lines(chunks):
    buffer, data = LineBuffer(), b"".join(chunks)
    parts = [*map(buffer.take_lines, chunks), buffer.take_last_line()]
    assert all(part.endswith(b"\n") for part in parts if part)
    assert b"".join(parts) == (data and data.removesuffix(b"\n") + b"\n")


def test_line_buffer_splits_only_a_line_that_is_too_long():
    buffer = LineBuffer()
    assert buffer.take_lines(b"\n" * MAX_LINE_BYTES + b"x") == b"\n" * MAX_LINE_BYTES
    assert buffer.take_lines(bytes(MAX_LINE_BYTES)) == b"x" + bytes(MAX_LINE_BYTES)
