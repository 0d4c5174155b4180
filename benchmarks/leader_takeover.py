"""The CPU time of each part of a failover, without I/O: the load, the first steps and the greetings."""

import argparse
import contextlib
import gc
import time
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any

from command_line import create_parser, parse_count, run_main

from nodelease.config import SiteConfig
from nodelease.protocol.allocation import NodeCost, PilotHello, Renew
from nodelease.protocol.message import Command, Message
from nodelease.protocol.node import AgentHello, NodeDescription, NodeReport
from nodelease.protocol.resources import PilotSpec, Principal, UrgentSpec
from nodelease.scheduler.records import CounterRecord, Incarnation, NodeRecord, PilotRecord, Record
from nodelease.scheduler.service.ledger_codec import LedgerCodec
from nodelease.scheduler.service.peers import Peers
from nodelease.simulation.direct_scheduler import DirectScheduler
from nodelease.transport.tls import Identity

CONFIG = SiteConfig(store=[], scheduler=[], tls_directory="", output_directory="/")
END_TIME_S = 1e6
STEP_INTERVAL_S = 0.02


class Peer:
    """It answers its first message, which is the announcement."""

    serial_number = 0
    created_at_s = 0.0

    def __init__(self, identity: Identity, answer: Message, answers: list[tuple[Any, Message]]) -> None:
        self.peer, self._unsent, self._answers = identity, [(self, answer)], answers

    def send(self, *_: object) -> None:
        self._answers += self._unsent
        self._unsent = []


@contextlib.contextmanager
def print_cpu_time(title: str) -> Iterator[None]:
    started_at_s = time.process_time()
    yield
    print(f"{title}: {time.process_time() - started_at_s:.3f} s")


def create_site(
    options: argparse.Namespace, peers: Peers, answers: list[tuple[Any, Message]]
) -> list[Record]:
    records: list[Record] = [CounterRecord(1, options.pilots)]
    connection: Any
    for number in range(options.pilots):
        names = [f"node{index:06d}" for index in range(number, options.nodes, options.pilots)]
        spec = PilotSpec(name=f"pilot{number}", nodes=len(names))
        pilot = PilotRecord("user", spec.name, bytes(32), spec, number, "running", 0.0, END_TIME_S)
        pilot.incarnation_number, pilot.incarnation = 1, Incarnation(1, "host", "boot", 0.0)
        records.append(pilot)
        costs = [NodeCost(name, 7, float(hash(name) % 1000), 0.0, []) for name in names]
        connection = Peer(
            Identity("service", "host"), Renew(0.0, len(names), costs, accepts_deltas=True), answers
        )
        peers.handle_message(connection, PilotHello(spec.name, 1, "host:1"))
        for name in names:
            node = NodeRecord(name, NodeDescription(f"{name}:1", 7), 1, owner=f"pilot:{spec.name}")
            node.boot_id, node.end_time_s = "boot", END_TIME_S
            records.append(node)
            connection = Peer(Identity("agent", name), NodeReport(1, "owned", 0.0), answers)
            peers.handle_message(connection, AgentHello("boot", node.description))
    return records


def main() -> bool:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=parse_count, default=100_000, help="all owned by pilots")
    parser.add_argument("--pilots", type=parse_count, default=300, help="of equal size")
    parser.add_argument("--request-nodes", type=parse_count, default=300, help="of the first request")
    options = parser.parse_args()
    gc.disable()  # A replica freezes its long-lived objects.
    now_s, answers = 1.0, list[tuple[Any, Message]]()
    clock: Any = SimpleNamespace(read_time_s=lambda: now_s, record_hello=lambda *_: None)
    peers = Peers(clock)
    values, _ = LedgerCodec().encode_changes(create_site(options, peers, answers), [])
    with print_cpu_time("a follower loads the ledger"):
        standby = peers.create_standby()
        standby.replace_values(values)
        standby.apply_pending_changes(standby.pending_count)
    with print_cpu_time("the term starts"):
        scheduler = DirectScheduler(
            CONFIG, 2, standby.list_records(LedgerCodec()), now_s, 0, standby.node_index
        )
        leader: Any = SimpleNamespace(scheduler=scheduler, clock=clock, has_authority=True)
        leader.request_step = lambda: None
        peers.set_leader(leader)
    with print_cpu_time("the first request is planned, and its nodes are greeted"):
        limits = {"nodes": options.request_nodes, "deadline_s": 60, "walltime_s": 60, "grace_s": 0}
        spec = UrgentSpec(id="first", command=Command(("true",)), **limits)
        scheduler.request_urgent(spec, Principal("user", "admin"), now_s)
        peers.deliver(scheduler.run_step(now_s))
    scheduler.cancel_run(scheduler.get_run("urgent", "first"), now_s)
    with print_cpu_time("all peers are greeted, and have answered"):
        while answers or scheduler.ledger.greeted_time_s == now_s:
            now_s += STEP_INTERVAL_S
            while answers:
                peers.handle_message(*answers.pop())
            peers.deliver(scheduler.run_step(now_s))
    print(f"the greetings are spread over {now_s - scheduler.ledger.elected_time_s:.1f} s")
    return not scheduler.ledger.unreported_names


if __name__ == "__main__":
    run_main(main)
