"""Commits to a running store, and prints their latencies and the store's elections for each interval.

Slow the members' disks, load their machines or stop a member meanwhile. Without a stopped member, every
election is a false one. It writes one key, so use a store that serves no cluster.
"""

import argparse
import asyncio
import json
import time
from pathlib import Path
from typing import NoReturn

from command_line import create_parser, parse_count, run_main

from nodelease.config import load_site_config
from nodelease.store.client import StoreClient
from nodelease.store.writer import acquire_writer
from nodelease.verify.metrics import compute_percentile

COMMIT_INTERVAL_S = 0.02
VALUE_BYTES = 4096
FRACTIONS = {"p50_s": 0.5, "p99_s": 0.99, "max_s": 1.0}


async def read_raft_term(client: StoreClient) -> int:
    statuses = await asyncio.gather(*(channel.get_status(0.2) for channel in client.channels))
    return max((status.raftTerm for status in statuses if status), default=0)


async def print_intervals(options: argparse.Namespace) -> NoReturn:
    config = load_site_config(options.site_config)
    async with StoreClient(config, options.name, polls_for_leader=True) as client:
        writer = await acquire_writer(client, "benchmark/guard", time.time_ns())
        term = await read_raft_term(client)
        while True:
            end_time, latencies_s = (time.time() // options.interval + 1) * options.interval, []
            while (start_time := time.time()) < end_time or not latencies_s:
                await writer.commit({"benchmark/value": bytes(VALUE_BYTES)})
                latencies_s.append(time.time() - start_time)
                await asyncio.sleep(COMMIT_INTERVAL_S)
            previous_term, term = term, max(term, await read_raft_term(client))
            figures = {name: round(compute_percentile(latencies_s, f), 3) for name, f in FRACTIONS.items()}
            counts = {"commit_count": len(latencies_s), "election_count": term - previous_term}
            print(json.dumps({"end_time": end_time, **counts, **figures}), flush=True)


def main() -> NoReturn:
    parser = create_parser(__doc__)
    parser.add_argument("--site-config", type=Path, required=True, help="site.toml")
    parser.add_argument("--name", required=True, help="a scheduler whose certificate this machine has")
    parser.add_argument("--interval", type=parse_count, default=10, help="seconds for each line")
    asyncio.run(print_intervals(parser.parse_args()))


if __name__ == "__main__":
    run_main(main)
