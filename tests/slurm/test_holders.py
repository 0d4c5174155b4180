"""The start of a holder job, and what delays the release of its node."""

import dataclasses
import time
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from nodelease.config import Policy, Pool, Timeouts
from nodelease.integrations.slurm import holder
from nodelease.integrations.slurm.calls import ReleaseJob, SubmitHolders
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.pool import NodeType
from tests.slurm.test_bridge import HELD_JOB, TRANSFER, Driver


@pytest.fixture
def start_holder(monkeypatch):
    """Return the agent's options, at the time 0. `answers` are those of slurmctld about the time left."""
    config = MagicMock(
        pool=Pool(partition="p", max_nodes=1), policy=Policy(max_loan_s=30), timeouts=Timeouts()
    )
    for name in ("SLURM_ARRAY_JOB_ID", "SLURM_ARRAY_TASK_ID", "SLURMD_NODENAME", "SLURM_CPUS_ON_NODE"):
        monkeypatch.setenv(name, "1")
    monkeypatch.setattr(holder, "load_site_config", lambda _: config)
    monkeypatch.setattr(holder, "expect_site_id", lambda *_: True)
    monkeypatch.setattr(holder, "read_node_types", lambda name: {name: NodeType()})
    monkeypatch.setattr(holder, "read_clock_s", lambda: 0.0)
    monkeypatch.setattr(holder, "run_agent", lambda _, options: options)
    monkeypatch.setattr(holder, "RETRY_INTERVAL_S", 0)

    def start(answers, *, is_loan=False):
        allocation = MagicMock(**{"read_initial_time_left_s.side_effect": answers})
        monkeypatch.setattr(holder, "SlurmAllocation", lambda: allocation)
        return holder.run_holder(None, "loan" if is_loan else "holder", None)

    return start


def test_holder_waits_for_a_restart_of_the_controller(start_holder):
    options = start_holder([*[UnavailableError("squeue exited with code 1")] * 6, 3600])
    assert options.holder.leave_at_s == 3600 - holder.END_MARGIN_S


@pytest.mark.parametrize(("flags", "expected_s"), [("MAGNETIC", 600), ("MAGNETIC,FLEX", 3600)])
def test_holder_leaves_before_the_end_of_its_slurm_reservation(start_holder, monkeypatch, flags, expected_s):
    monkeypatch.setenv("SLURM_JOB_RESERVATION", "beamline")
    record = f"ReservationName=beamline EndTime={time.time() + 600:.0f} Flags={flags}"
    monkeypatch.setattr(holder, "show_records", lambda *_: record, raising=False)
    assert start_holder([3600]).holder.leave_at_s == pytest.approx(expected_s - holder.END_MARGIN_S, abs=60)


def test_loan_holder_leaves_after_max_loan_s(start_holder):
    assert start_holder([3600], is_loan=True).holder.leave_at_s == 30


def test_job_is_released_only_after_the_results_on_its_nodes_are_saved():
    driver = Driver()
    driver.add_holders("leaving")
    driver.jobs.append(HELD_JOB)
    driver.set_transfer(job_id="9", nodes=["n1"], has_unsaved_results=True)
    assert driver.run_until_change() is None
    driver.set_transfer(job_id="9", nodes=["n1"])
    assert isinstance(driver.run_until_change(), ReleaseJob)


def test_waiting_scripts_do_not_keep_the_pool_from_growing():
    driver, keys = Driver(), [f"scan.{index}" for index in range(20)]
    driver.jobs = [dataclasses.replace(HELD_JOB, id=key, key=key) for key in keys]
    driver.transfers = [replace(TRANSFER, key=key, job_id=key, remaining_s=1200) for key in keys]
    assert driver.run_until_change() is None
    driver.missing_count = 1
    assert driver.run_until_change() == SubmitHolders(1)
