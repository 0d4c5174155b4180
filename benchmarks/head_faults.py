"""Stops all daemons of one head machine at a time, and prints each fault's time. Run it on each.

The copies share no connection: each derives the same timetable from the wall clock. Fault N begins at
--start-time plus N times --interval, on the machine with the Nth of --targets, and is the Nth of --kinds:

    both        leads the schedulers and the store, whose lead is moved there first
    scheduler   leads the schedulers, and not the store
    store       leads the store, and not the schedulers
    neither     leads nothing

    pause       SIGSTOP, and SIGCONT after --duration
    power-off   SIGSTOP, and then SIGKILL and --restart-command, so that no connection is reset at first
    new-disk    the same, and --data-directory is deleted before the restart

fault_latencies.py joins the output with the requests of scale_shift.py.
"""

import argparse
import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from aetcd import rpc
from command_line import create_parser, parse_count, run_main

from nodelease.config import SiteConfig, load_site_config
from nodelease.store.client import StoreClient
from nodelease.store.election import LEADER_KEY
from nodelease.store.writer import decode_guard

TARGETS = ("both", "scheduler", "store", "neither")
KINDS = ("pause", "power-off", "new-disk")
PREPARATION_S = 3.0
DAEMON_PATTERN = re.compile(rb"/etcd\0|nodelease\0(store|scheduler)\0run|nodelease\.scheduler\.service")


def list_daemon_pids(working_directory: Path) -> list[int]:
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            is_in_site = (path / "cwd").readlink() == working_directory
            if is_in_site and DAEMON_PATTERN.search((path / "cmdline").read_bytes()):
                pids.append(int(path.name))
    return pids


def send_signal(pids: list[int], signal_number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


async def prepare_target(config: SiteConfig, own_index: int, target: str) -> bool:
    """Return whether this machine is the target. If it leads the store, move that lead as `target` needs."""
    async with StoreClient(config, config.scheduler[own_index].name) as client:
        entry = await client.get_entry(LEADER_KEY)
        assert entry is not None, "no scheduler has led yet"
        scheduler_index = [r.name for r in config.scheduler].index(decode_guard(entry.value).writer_name)
        store_index = (scheduler_index + (target != "both")) % len(config.store)
        own, successor = [await client.channels[index].get_status() for index in (own_index, store_index)]
        if own and successor and own.leader == own.header.member_id and own_index != store_index:
            request = rpc.MoveLeaderRequest(targetID=successor.header.member_id)
            await client.channels[own_index].maintenance.MoveLeader(request, timeout=PREPARATION_S)
    offset = {"both": 0, "scheduler": 0, "store": 1, "neither": 2}[target]
    return own_index == (scheduler_index + offset) % len(config.store)


def inject_fault(options: argparse.Namespace, target: str, kind: str) -> None:
    pids = list_daemon_pids(options.site_config.absolute().parent)
    start_time = time.time()
    send_signal(pids, signal.SIGSTOP)
    print(json.dumps({"time": start_time, "fault": f"{target} {kind}", "pid_count": len(pids)}), flush=True)
    time.sleep(options.duration)
    send_signal(pids, signal.SIGCONT if kind == "pause" else signal.SIGKILL)
    if kind != "pause":
        time.sleep(1.0)  # The ports are free by then.
        if kind == "new-disk":
            shutil.rmtree(options.data_directory)
        subprocess.run(options.restart_command, shell=True, check=True)


def main() -> bool:
    parser = create_parser(__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.add_argument("--site-config", type=Path, required=True, help="in the daemons' working directory")
    parser.add_argument(
        "--index", type=int, required=True, help="of this machine's member and replica, from 0"
    )
    parser.add_argument("--start-time", type=float, required=True, help="Unix time")
    parser.add_argument("--count", type=parse_count, default=12, help="faults on all machines together")
    parser.add_argument("--interval", type=parse_count, default=20, help="seconds")
    parser.add_argument("--duration", type=parse_count, default=4, help="seconds")
    parser.add_argument("--targets", nargs="+", choices=TARGETS, default=TARGETS)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--restart-command", required=True, help="starts both daemons in the background")
    parser.add_argument("--data-directory", type=Path, required=True, help="of this machine's store member")
    options = parser.parse_args()
    config = load_site_config(options.site_config)
    for number in range(options.count):
        start_time = options.start_time + number * options.interval
        target = options.targets[number % len(options.targets)]
        time.sleep(max(0.0, start_time - PREPARATION_S - time.time()))
        is_target = asyncio.run(prepare_target(config, options.index, target))
        time.sleep(max(0.0, start_time - time.time()))
        if is_target:
            inject_fault(options, target, options.kinds[number % len(options.kinds)])
    return True


if __name__ == "__main__":
    run_main(main)
