"""Runs the daemons of one machine, injects its planned faults, and logs them with its clock's offset."""

import contextlib
import json
import math
import signal
import subprocess
import time
import uuid
from concurrent.futures import FIRST_COMPLETED, wait
from functools import partial

from nodelease import linux
from nodelease.config import load_site_config
from nodelease.local.leaders import find_leaders
from nodelease.protocol.clock import read_clock_s
from nodelease.verify.waiting import start_thread, wait_until
from nodelease.verify.worlds import write_pmi_program
from tests.fault_harness.machines.clocks import WINDOW_S, measure_offset
from tests.fault_harness.machines.schedule import plan_faults

LOG_NAME = "machine.jsonl"
POLL_INTERVAL_S = 0.05
LEADER_QUERY_S = 0.4  # Each head asks this long before a leader's fault whether it is that leader.
MAX_CLOCK_ERROR_S = 0.005
# The receiver drops a packet that the sender has marked, so the sender sees no error.
_RULES = """table ip nodelease_faults
delete table ip nodelease_faults
table ip nodelease_faults {{
    chain input {{
        type filter hook input priority 0
        ip dscp 1 drop
        {input_rule}
    }}
    chain output {{
        type filter hook output priority 0
        {output_rule}
    }}
}}
"""


def set_partition(silent_hosts=(), deaf_hosts=()):
    """Drop the packets from `silent_hosts` and those to `deaf_hosts`. It replaces the former partition."""
    rules = _RULES.format(
        input_rule=f"ip saddr {{ {', '.join(silent_hosts)} }} drop" if silent_hosts else "",
        output_rule=f"ip daddr {{ {', '.join(deaf_hosts)} }} ip dscp set 1" if deaf_hosts else "",
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


class Machine:
    def __init__(self, files, host, data_directory, plan_faults=plan_faults):
        set_partition()  # One of the former run would hide the shared directory and the client's clock.
        self._plan_faults = plan_faults
        self._files, self._site, self._host = files, files.install_site(), host
        self._data_directory = data_directory
        self._daemons = {daemon.name: daemon for daemon in self._site.list_daemons(host)}
        self._faults = []
        self._processes, self._killed_names = {}, set()
        self._log = (files.record_directory / LOG_NAME).open("a", buffering=1)
        self._samples = [
            wait_until(partial(measure_offset, self._site.client_host), 60, "the client's clock")
        ]

    def run(self):
        """Never return. A second run on one machine counts as its start after a power loss."""
        self._prepare_files()
        self._write_entry("boot")
        threads = [
            start_thread(function)
            for function in (self._keep_time, self._supervise_daemons, self._inject_faults)
        ]
        wait(threads, return_when=FIRST_COMPLETED).done.pop().result()

    def _prepare_files(self):
        """The daemons see a new kernel boot id, also after a simulated power loss."""
        (boot_id_path := self._files.log_directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
        linux.enter_mount_namespace()
        subprocess.run(["mount", "--bind", boot_id_path, "/proc/sys/kernel/random/boot_id"], check=True)
        write_pmi_program(self._files.record_directory)
        for daemon in self._daemons.values():
            if daemon.kind == "node":
                (path := self._files.record_directory / "nodes" / daemon.name).touch()
                path.chmod(0o666)  # For the commands of other users.

    def _write_entry(self, kind, *values):
        self._log.write(json.dumps([kind, read_clock_s(), *values]) + "\n")

    def _read_time(self):
        """Return the reference time."""
        return read_clock_s() + min(self._samples)[2]

    def _keep_time(self):
        """Keep the wall clock at the reference time plus the planned error."""
        while True:
            if sample := measure_offset(self._site.client_host):
                self._samples = [sample, *(s for s in self._samples if s[1] > sample[1] - WINDOW_S)]
                if (first_time := sample[3]) and not self._faults:
                    self._faults = [
                        f for f in self._plan_faults(self._site, first_time) if self._host in f.hosts
                    ]
            self._write_entry("sample", sample)
            now = self._read_time()
            error_s = sum(f.clock_error_s for f in self._faults if f.start_time <= now < f.end_time)
            if abs(time.time() - self._read_time() - error_s) > MAX_CLOCK_ERROR_S:
                time.clock_settime(time.CLOCK_REALTIME, self._read_time() + error_s)
            time.sleep(4 * POLL_INTERVAL_S)

    def _supervise_daemons(self):
        while True:
            for name, daemon in self._daemons.items():
                process = self._processes.get(name)
                if (process is None or process.poll() is not None) and name not in self._killed_names:
                    if process and process.returncode != -signal.SIGKILL:
                        self._write_entry("exit", name, process.returncode)
                    with (self._files.log_directory / f"{name}.log").open("ab") as log_file:
                        self._processes[name] = subprocess.Popen(
                            self._files.create_command(daemon, self._data_directory),
                            stdout=log_file,
                            stderr=log_file,
                            start_new_session=True,
                        )
            time.sleep(POLL_INTERVAL_S)

    def _inject_faults(self):
        for fault in wait_until(lambda: self._faults, math.inf, "the plan"):
            delay_s = fault.start_time - LEADER_QUERY_S - self._read_time()
            if fault.target == "clock" or delay_s < 0:
                continue
            time.sleep(delay_s)
            names = self._select_daemons(fault)
            time.sleep(max(0, fault.start_time - self._read_time()))
            if names and self._read_time() < fault.end_time:
                self._write_entry("start", fault.target, fault.kind, names)
                with self._create_fault(fault.kind, names):
                    self._write_entry("applied")
                    time.sleep(max(0, fault.end_time - self._read_time()))
                self._write_entry("end")
        while True:
            time.sleep(3600)

    def _select_daemons(self, fault):
        kinds = set(fault.target.removesuffix("s").split("_"))
        names = [name for name, daemon in self._daemons.items() if daemon.kind in kinds]
        if "leader" in kinds:
            state = self._files.state
            leaders = find_leaders(load_site_config(state.site_config_path), state.client_config_path)
            return [name for name in names if name in leaders]
        return names

    @contextlib.contextmanager
    def _create_fault(self, kind, names):
        if kind in ("kill", "stop"):
            processes = [self._processes[name] for name in names]
            self._killed_names = set(names)
            for process in processes:
                process.send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            yield
            for process in processes:
                process.send_signal(signal.SIGCONT)
            self._killed_names = set()
            return
        site = self._site
        peers = {
            "cut_from_nodes": site.compute_hosts,
            "cut_from_heads": site.head_hosts,
            "cut_from_client": [site.client_host],
            "cut_from_all": [*site.head_hosts, *site.compute_hosts, site.client_host],
        }.get(kind, site.head_hosts + site.compute_hosts)
        peers = [host for host in peers if host != self._host]
        set_partition(peers if kind != "drop_outbound" else (), peers if kind != "drop_inbound" else ())
        yield
        set_partition()
