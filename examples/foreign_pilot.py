"""A small pilot system with its own queue and workers, which gets its nodes through the allocation API.

nodelease pilot start primes --nodes 4 && python examples/foreign_pilot.py --pilot primes --host $(hostname)
"""

import argparse
import math
import os
import secrets
import sys
import threading
import time
from collections import deque
from multiprocessing.connection import Client, Connection, Listener

from nodelease import Allocation, NodeOffer, Work, Worker

CHUNK_SIZE = 1000


def run_worker() -> None:
    """Runs on each node: count the primes of one chunk after another."""
    address = (os.environ["QUEUE_HOST"], int(os.environ["QUEUE_PORT"]))
    with Client(address, authkey=os.environ["QUEUE_KEY"].encode()) as connection:
        connection.send(int(os.environ["NODELEASE_TASK_ID"]))  # The worker's id.
        while True:
            chunk, duration_s = connection.recv()
            time.sleep(duration_s)  # Stands in for a longer computation.
            numbers = range(max(2, chunk * CHUNK_SIZE), (chunk + 1) * CHUNK_SIZE)
            connection.send(sum(all(n % d for d in range(2, math.isqrt(n) + 1)) for n in numbers))


class Queue:
    def __init__(self, pilot: str, host: str, chunk_count: int, duration_s: float) -> None:
        self.chunk_count, self.duration_s = chunk_count, duration_s
        self.waiting_chunks = deque(range(chunk_count))
        self.results: dict[int, int] = {}
        self.reclaimed_ids: set[int] = set()
        self.condition = threading.Condition()
        key = secrets.token_hex()
        self.listener = Listener((host, 0), backlog=128, authkey=key.encode())
        self.allocation = Allocation(
            pilot,
            [sys.executable, os.path.abspath(__file__), "worker"],
            environment={"QUEUE_HOST": host, "QUEUE_PORT": str(self.listener.address[1]), "QUEUE_KEY": key},
            min_loan_s=2 * duration_s,
            on_reclaim=self.drain_worker,
            on_offer=self.select_nodes,
            on_poll=lambda allocation: allocation.set_worker_count(chunk_count - len(self.results)),
        )
        threading.Thread(target=self.accept_workers, daemon=True).start()

    def drain_worker(self, worker: Worker) -> None:
        print(f"{worker.node} is reclaimed in {worker.remaining_s:.1f} s", file=sys.stderr)
        with self.condition:
            self.reclaimed_ids.add(worker.id)
            self.condition.notify_all()

    def select_nodes(self, offer: NodeOffer) -> list[str]:
        print(f"offer of {len(offer.nodes)} nodes: {offer.kind}", file=sys.stderr)
        return offer.default_nodes[: len(self.waiting_chunks)]

    def accept_workers(self) -> None:
        while True:
            try:
                connection = self.listener.accept()
            except (EOFError, OSError):  # The worker was killed during the handshake.
                continue
            threading.Thread(target=self.serve_worker, args=(connection,), daemon=True).start()

    def serve_worker(self, connection: Connection) -> None:
        chunk = None
        try:
            worker_id = connection.recv()
            while (chunk := self.take_chunk(worker_id)) is not None:
                self.allocation.publish_cost(worker_id, [Work(elapsed_s=0, remaining_s=self.duration_s)])
                connection.send((chunk, self.duration_s))
                self.results[chunk] = connection.recv()
                self.allocation.publish_cost(worker_id)
            self.allocation.stop_worker(worker_id)  # It is drained, so its node can go before the deadline.
        except (EOFError, OSError):  # The worker was killed. Running its chunk again is this system's job.
            if chunk is not None:
                self.waiting_chunks.appendleft(chunk)
        with self.condition:
            self.condition.notify_all()

    def take_chunk(self, worker_id: int) -> int | None:
        with self.condition:
            self.condition.notify_all()
            self.condition.wait_for(lambda: self.waiting_chunks or worker_id in self.reclaimed_ids)
            return None if worker_id in self.reclaimed_ids else self.waiting_chunks.popleft()

    def count_primes(self) -> int:
        with self.allocation, self.condition:
            while len(self.results) < self.chunk_count:
                self.allocation.list_workers()  # Raises if the allocation has ended.
                self.condition.wait(1)
        return sum(self.results.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pilot", required=True)
    parser.add_argument("--host", default="127.0.0.1", help="an address of this machine that nodes can reach")
    parser.add_argument("--chunks", type=int, default=100)
    parser.add_argument("--chunk-seconds", type=float, default=0.2)
    options = parser.parse_args()
    prime_count = Queue(options.pilot, options.host, options.chunks, options.chunk_seconds).count_primes()
    print(f"primes below {options.chunks * CHUNK_SIZE}: {prime_count}")


if __name__ == "__main__":
    run_worker() if sys.argv[1:] == ["worker"] else main()
