"""One compute machine of the scale benchmark: it runs real and model agents, and forwards their evidence.

Like a service manager, it restarts an agent that is killed. README.md describes the set-up.
"""

import argparse
import contextlib
import functools
import gc
import math
import multiprocessing
import signal
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import NoReturn

from c_programs import use_static_probe
from command_line import create_parser, parse_count, run_main
from evidence_stream import Forwarder
from model_agents import run_model_agents

from nodelease.agent.main import AgentOptions, preload_modules, run_agent
from nodelease.config import load_site_config
from nodelease.daemon import run_daemon
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.host_lists import expand_host_list
from nodelease.verify.evidence import Evidence

REAL_LABELS = {"agent": "real"}
RESTART_INTERVAL_S = 1.0

Target = Callable[[], None]


class ProcessGroup:
    """One process for each name of `targets`, which is also its name in the process table."""

    def __init__(self, targets: Mapping[str, Target], start_method: str) -> None:
        self._targets = targets
        self._context = multiprocessing.get_context(start_method)
        self._processes = {name: self._start_process(name) for name in targets}

    def restart_killed_processes(self) -> None:
        for name, process in self._processes.items():
            if process.exitcode == -signal.SIGKILL:
                self._processes[name] = self._start_process(name)
            elif process.exitcode is not None:
                raise NodeleaseError(f"process {name} ended with exit code {process.exitcode}")

    def list_pids(self) -> list[int]:
        return [process.pid for process in self._processes.values()]

    def close(self) -> None:
        for process in self._processes.values():
            process.terminate()
        for process in self._processes.values():
            process.join()

    def _start_process(self, name: str) -> multiprocessing.Process:
        process = self._context.Process(target=_run_target, args=(name, self._targets[name]))
        process.start()
        return process


def _run_target(name: str, target: Target) -> None:
    Path("/proc/self/comm").write_text(name)
    target()


def create_model_targets(
    config_path: Path, addresses: Mapping[str, str], slots: int, evidence_directory: Path, per_process: int
) -> dict[str, Target]:
    pairs, process_count = list(addresses.items()), math.ceil(len(addresses) / per_process)
    return {
        f"models{index}": functools.partial(
            run_model_agents, config_path, dict(pairs[index::process_count]), slots, evidence_directory
        )
        for index in range(process_count)
    }


def parse_options() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--site-config", type=Path, required=True, help="site.toml")
    parser.add_argument("--host", required=True, help="the address at which pilots reach this machine")
    parser.add_argument("--first-port", type=int, default=10000, help="each agent takes the next one")
    parser.add_argument("--real-nodes", help="a host list of enrolled names, each run as an agent process")
    parser.add_argument("--model-nodes", help="a host list of enrolled names, run as model agents")
    parser.add_argument("--agents-per-process", type=parse_count, default=250, help="model agents")
    parser.add_argument("--slots", type=parse_count, default=7, help="tasks on each node")
    parser.add_argument("--run-directory", type=Path, required=True, help="gets one for each real agent")
    parser.add_argument("--evidence-directory", type=Path, required=True, help="the same as for scale.py")
    parser.add_argument("--collector", required=True, metavar="HOST:PORT", help="the same as for scale.py")
    parser.add_argument("--static", action="store_true", help="the same as for scale.py")
    options = parser.parse_args()
    if not options.real_nodes and not options.model_nodes:
        parser.error("neither --real-nodes nor --model-nodes is given")
    return options


@contextlib.contextmanager
def start_node_processes(options: argparse.Namespace) -> Iterator[ProcessGroup]:
    real_names, model_names = (
        expand_host_list(name, host_list) if (host_list := getattr(options, name)) else []
        for name in ("real_nodes", "model_nodes")
    )
    addresses = {
        name: f"{options.host}:{port}"
        for port, name in enumerate(real_names + model_names, options.first_port)
    }
    evidence = Evidence(options.evidence_directory, addresses)
    if options.static:
        use_static_probe(evidence)
    targets = create_model_targets(
        options.site_config,
        {name: addresses[name] for name in model_names},
        options.slots,
        evidence.directory,
        options.agents_per_process,
    )
    config = load_site_config(options.site_config)
    for name in real_names:
        run_directory = options.run_directory / name
        agent_options = AgentOptions(name, addresses[name], run_directory, options.slots, labels=REAL_LABELS)
        targets[name] = functools.partial(run_agent, config, agent_options)
    targets["forwarder"] = lambda: run_daemon(Forwarder(evidence, real_names, options.collector).run)
    preload_modules()
    gc.freeze()  # A collection in a child would otherwise copy the shared pages.
    with contextlib.closing(ProcessGroup(targets, "fork")) as processes:
        yield processes


def main() -> NoReturn:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with start_node_processes(parse_options()) as node_processes:
        while True:
            time.sleep(RESTART_INTERVAL_S)
            node_processes.restart_killed_processes()


if __name__ == "__main__":
    run_main(main)
