"""Completes the users' `Record` with what each machine has logged."""

import json
import shutil

import msgspec

from nodelease.verify.worlds import read_world_ranks
from tests.fault_harness.machines.clocks import create_converter
from tests.fault_harness.machines.machine import LOG_NAME
from tests.fault_harness.machines.schedule import CLOCK_STEP_S
from tests.fault_harness.promises.record import Fault, WorldCall

DAEMON_START_S = 3.0  # A fault that ends with the start of daemons lasts this much longer.


def publish_evidence(files, host):
    """Copy this machine's evidence and logs to the shared directory."""
    directory = files.shared_directory / "evidence" / host
    shutil.copytree(files.record_directory, directory, symlinks=True)
    shutil.copytree(files.log_directory, directory / "logs")


def merge_evidence(files, site, record):
    record.faults, converters = [], {}
    directories = {h: files.shared_directory / "evidence" / h for h in site.head_hosts + site.compute_hosts}
    for host, directory in directories.items():
        entries = [json.loads(line) for line in (directory / LOG_NAME).read_text().splitlines()]
        convert_time = create_converter([entry[2] for entry in entries if entry[0] == "sample" and entry[2]])
        names = [daemon.name for daemon in site.list_daemons(host)]
        converters |= dict.fromkeys(names, convert_time)
        _read_faults(record, entries, convert_time, names)
        shutil.copytree(directory / "nodes", record.directory / "nodes", dirs_exist_ok=True)
    record.faults.sort(key=lambda fault: fault.start_time)
    record.load_executions(lambda node, clock_s: converters[node](clock_s))
    for call in record.supervised_calls:
        if isinstance(call, WorldCall):
            ranks = (read_world_ranks(directory, f"urgent:{call.id}") for directory in directories.values())
            call.world_ranks = sorted(rank for machine_ranks in ranks for rank in machine_ranks)
    remove_clock_steps(vars(record), record.urgent_calls[0].sent_time)


def _read_faults(record, entries, convert_time, daemon_names):
    fault, previous_time = None, None
    for kind, clock_s, *values in entries:
        entry_time = convert_time(clock_s)
        if kind == "start":
            record.faults.append(fault := Fault(*values, entry_time))
        elif kind == "applied":
            fault.applied_time = entry_time
        elif kind == "exit":
            record.wrong_answers.append(f"{values[0]} has exited with code {values[1]} at {entry_time}")
        elif kind in ("end", "boot") and fault:
            fault.end_time, fault = entry_time + DAEMON_START_S * (fault.kind == "kill"), None
        if kind == "boot" and previous_time:
            end_time = entry_time + DAEMON_START_S
            record.faults.append(
                Fault("machine", "power_loss", daemon_names, previous_time, entry_time, end_time)
            )
        previous_time = entry_time


def remove_clock_steps(value, reference_time):
    """A server states times by its own wall clock. Move each to within half a step of `reference_time`."""
    if isinstance(value, msgspec.Struct):
        for name in value.__struct_fields__:
            item = getattr(value, name)
            if name.endswith("time") and isinstance(item, float):
                step_count = round((item - reference_time) / CLOCK_STEP_S)
                msgspec.structs.force_setattr(value, name, item - step_count * CLOCK_STEP_S)
            elif isinstance(item, list):
                remove_clock_steps(item, reference_time)
    elif isinstance(value, list | tuple | dict):
        for item in value.values() if isinstance(value, dict) else value:
            remove_clock_steps(item, reference_time)
    elif hasattr(value, "answer"):
        remove_clock_steps(vars(value), reference_time)
