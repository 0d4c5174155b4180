"""The bridge's questions on a held job, and what it does with the answers. Slurm is a stub."""

import os
import pwd

import pytest
from msgspec.structs import replace

from nodelease.integrations.slurm import start_check
from nodelease.integrations.slurm.calls import ReadRequirements, ReleaseJob
from nodelease.integrations.slurm.requirements import find_missing_license
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.host_lists import expand_host_list
from nodelease.protocol.pool import StartLimit, TransferReport
from tests.slurm.test_bridge import HELD_JOB, TRANSFER, Driver
from tests.slurm.test_scripts import JOB, NODES

NAMES = [f"n{number}" for number in range(1, 7)]
RESERVATION = {"ReservationName": "other", "StartTime": "1", "EndTime": str(2**40), "Nodes": "n3"}
LEAVES = [{"SwitchName": "s1", "Nodes": "n[1,3,5]"}, {"SwitchName": "s2", "Nodes": "n[2,4,6]"}]
ROOT = {"SwitchName": "root", "Nodes": "n[1-6]"}


@pytest.fixture
def find_nodes(monkeypatch):
    def find(groups=(NAMES,), *, job=(), first_node=(), error="not available", candidates=NAMES, **records):
        """Slurm can start the job within one of `groups`. Return the usable nodes, or the refusal."""

        def show_records(kind):
            return "\n".join(" ".join(map("=".join, record.items())) for record in records.get(kind, []))

        def run_sbatch(argv, **_):
            options = dict(word.partition("=")[::2] for word in argv)
            excluded_names = expand_host_list("", options["--exclude"]) if "--exclude" in options else []
            for group in groups:
                names = [name for name in group if name not in excluded_names][: int(options["--nodes"])]
                if len(names) == int(options["--nodes"]):
                    return (
                        f"sbatch: Job 1 to start at 5 using 2 processors on nodes {','.join(names)} in urgent"
                    )
            raise UnavailableError(error)

        records["nodes"] = [{"NodeName": ""} | NODES[0] | {"NodeName": name} for name in NAMES]
        records["nodes"][0] |= first_node
        monkeypatch.setattr(start_check, "show_records", show_records)
        monkeypatch.setattr(start_check, "run_command", run_sbatch)
        check = start_check.StartCheck(
            replace(TRANSFER, candidate_nodes=candidates),
            JOB | {"TimeLimit": "00:05:00"} | dict(job),
            ["sbatch"],
            b"#!/bin/sh\n",
            pwd.getpwuid(os.geteuid()),
        )
        result = check.find_nodes()
        return result if isinstance(result, str) else [n for n in NAMES if n not in result.excluded_nodes]

    return find


@pytest.mark.parametrize(
    ("first_node", "reservation_fields", "excluded_names"),
    [
        ({"State": "ALLOCATED+DRAIN"}, {"Nodes": "(null)"}, ["n1"]),
        ({}, {}, ["n3"]),
        ({}, {"Flags": "MAGNETIC"}, ["n3"]),
        ({}, {"MaxStartDelay": "00:10:00"}, []),
    ],
)
def test_drains_and_reservations_exclude_nodes(find_nodes, first_node, reservation_fields, excluded_names):
    names = find_nodes(first_node=first_node, reservations=[RESERVATION | reservation_fields])
    assert names == [name for name in NAMES if name not in excluded_names]


@pytest.mark.parametrize(("flags", "expected"), [("MAGNETIC", NAMES[1:]), ("MAGNETIC,FLEX", NAMES)])
def test_magnetic_reservation_serves_a_job_that_needs_it(find_nodes, flags, expected):
    assert find_nodes(reservations=[RESERVATION | {"Nodes": "n[2-6]", "Flags": flags}]) == expected


@pytest.mark.parametrize(
    ("topology", "job", "candidates", "expected"),
    [
        (LEAVES, {}, NAMES, ["n1", "n3", "n5"]),
        (LEAVES, {}, ["n1", "n4", "n6"], ["n2", "n4", "n6"]),
        (LEAVES, {}, ["n6", "n4", "n1", "n3"], ["n2", "n4", "n6"]),
        ([*LEAVES, ROOT], {"Switches": "1@00:05:00"}, NAMES, ["n1", "n3", "n5"]),
        ([*LEAVES, ROOT], {}, NAMES, NAMES),
    ],
    ids=["unconnected", "only_obtainable", "chosen_nodes_stay", "switch_count", "connected"],
)
def test_nodes_are_limited_to_the_switches_of_the_answer(find_nodes, topology, job, candidates, expected):
    groups = (NAMES[::2], NAMES[1::2])
    assert find_nodes(groups, job=job, candidates=candidates, topology=topology) == expected


@pytest.mark.parametrize("candidates", [NAMES, NAMES[::-1]])
def test_type_of_node_that_slurm_rejects_is_excluded(find_nodes, candidates):
    names = find_nodes([NAMES[1:]], first_node={"Sockets": "4"}, candidates=candidates)
    assert names == NAMES[1:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Slurm's test counts as a further job")
def test_script_at_the_limit_of_submitted_jobs_gets_no_nodes_that_slurm_would_reject(find_nodes):
    assert find_nodes([], error="QOSMaxSubmitJobPerUserLimit") != NAMES


def test_only_a_verdict_of_slurm_refuses_a_script(find_nodes):
    assert find_nodes([]) == "Slurm cannot start the script on any nodes: not available"
    assert find_nodes([], error="QOSMaxSubmitJobPerUserLimit") == NAMES
    with pytest.raises(UnavailableError):
        find_nodes([], error="Unable to contact slurm controller")
    error = "Requested node configuration is not available"
    assert find_nodes([["n1"]], error=error).endswith(error)
    with pytest.raises(UnavailableError):  # No node has registered since the controller's restart.
        find_nodes([], error=error)


@pytest.mark.parametrize(
    ("job", "is_missing"),
    [
        ({"Licenses": "solver"}, False),
        ({"Licenses": "mesh,solver:2"}, True),
        ({"Licenses": "solver:2", "Reservation": "other"}, False),
        ({"Licenses": "solver:2|mesh"}, False),
    ],
)
def test_licenses_of_jobs_and_other_reservations_are_missing(job, is_missing):
    licenses = [{"LicenseName": "solver", "Total": "3", "Used": "1"}, {"LicenseName": "mesh", "Total": "1"}]
    reservations = [RESERVATION | {"Licenses": "solver:1"}]
    assert bool(find_missing_license(job | {"TimeLimit": "5:00"}, licenses, reservations, 1000)) == is_missing


def test_job_that_cannot_start_is_refused_and_never_reported_as_held():
    driver = Driver()
    driver.set_transfer()
    driver.jobs, driver.requirements = [HELD_JOB], "no license"
    assert driver.run_until_change(1) is None
    assert driver.report.transfers == [TransferReport(key="scan.5", state="refused", reason="no license")]


def test_job_is_not_reported_as_held_while_slurm_does_not_answer():
    driver = Driver()
    driver.set_transfer()
    driver.jobs = [HELD_JOB]
    driver.bridge.handle_requirements = lambda *_: driver.bridge.handle_result(
        ReadRequirements("9", TRANSFER), "timeout", driver.now_s
    )
    assert driver.run_until_change(5) is None and driver.report.transfers == []


def test_release_waits_for_the_clock_of_each_node():
    driver = Driver()
    driver.add_holders("leaving", "leaving")
    driver.jobs.append(HELD_JOB)
    driver.set_transfer(job_id="9", nodes=["n1", "n2"], start_limits={"n1": StartLimit("a", 50)})
    assert driver.run_until_change(2) is None
    driver.set_transfer(job_id="9", nodes=["n1", "n2"], start_limits={"n2": StartLimit("b", 70)})
    assert isinstance(call := driver.run_until_change(), ReleaseJob)
    assert call.start_limits == {"n1": ("a", 47), "n2": ("b", 67)}
