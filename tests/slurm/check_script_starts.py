"""No task is killed for a script that a real Slurm cannot start. test_real_slurm.py runs this file."""

import time
from types import SimpleNamespace

import pytest

from nodelease.integrations.slurm.script_files import _list_arguments, creates_output_directories
from nodelease.protocol.message import Command
from tests.slurm.private_slurm import run_slurm_command
from tests.slurm.support import TIMEOUT_S, check_gate, fill_pool, read_job, wait_for

LEAF_LINES = "SwitchName=s1 Nodes=n[1,3,5,7]\nSwitchName=s2 Nodes=n[2,4,6,8]\n"
ROOT_LINE = "SwitchName=root Switches=s[1-2]\n"


def request_script(site, directory, text, nodes=1, **terms):
    """Return the request after its end. The script writes its nodes to the file `nodes`."""
    (directory / "nodes").unlink(missing_ok=True)
    (directory / "scan.sh").write_text(f"{text}\nscontrol show hostnames > nodes\n")
    terms = {"deadline_s": 60, "walltime_s": 60, "grace_s": 0, "working_directory": directory} | terms
    request = site.client.request_urgent(["scan.sh"], nodes=nodes, is_batch_script=True, **terms)
    return site.client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S)


def check_refusal(site, directory, text, cause, **terms):
    request = request_script(site, directory, text, **terms)
    assert (request.status, request.reclaimed_node_counts) == ("refused", {}), request.reason
    assert cause in request.reason
    assert not (directory / "nodes").exists()


def create_reservation(name, *fields):
    run_slurm_command(
        "scontrol", "create", "reservation", f"ReservationName={name}", "StartTime=now", *fields
    )


def test_no_task_is_killed_for_a_script_that_cannot_start(start_site, tmp_path):
    site = start_site("Licenses=solver:2", partition="loan", max_nodes=2)
    fill_pool(site, 2)
    (tmp_path / "file").touch()
    check_refusal(site, tmp_path, "#!/bin/bsah", "interpreter /bin/bsah")
    check_refusal(site, tmp_path, "#!/usr/bin/env pyhton", "interpreter pyhton", environment={"PATH": "/bin"})
    check_refusal(site, tmp_path, "#!/bin/sh\n#SBATCH --error=file/%j.err", "directory of the output file")
    job_ids = "-".join(map(str, range(60)))  # One of them is the id of the script's job.
    check_refusal(site, tmp_path, f"#!/bin/sh\n#SBATCH -o file/{job_ids}/out", "directory of the output file")
    check_refusal(site, tmp_path, "#!/bin/sh\n#SBATCH --input=absent", "input file")
    check_refusal(site, tmp_path, "#!/bin/sh\n#SBATCH --chdir=absent", "working directory")
    if not creates_output_directories():
        check_refusal(
            site, tmp_path, "#!/bin/sh\n#SBATCH --output=logs/%j.out", "directory of the output file"
        )

    for options in (["-o/logs/%j/out"], ["-o/logs/%j/out", "-e/logs/%j/err"]):
        job_id = run_slurm_command("sbatch", "--parsable", "--hold", *options, "--wrap=true")
        arguments = _list_arguments(job_id, SimpleNamespace(command=Command(("sh",), "/")), b"#!/bin/sh")
        assert not {"output", "new_output"} & set(arguments)
        run_slurm_command("scancel", job_id)

    create_reservation("other", "Duration=60", "Users=nobody", "Licenses=solver", "Flags=LICENSE_ONLY")
    check_refusal(site, tmp_path, "#!/bin/sh\n#SBATCH --licenses=solver:2", "Licenses=solver:2")
    job_id = run_slurm_command("sbatch", "--parsable", "-Lsolver", "-t5", "-o/dev/null", "--wrap=sleep 300")
    wait_for(lambda: read_job(job_id)["JobState"] == "RUNNING")
    check_refusal(site, tmp_path, "#!/bin/sh\n#SBATCH --licenses=solver", "Licenses=solver")
    run_slurm_command("scancel", job_id)

    run_slurm_command("scontrol", "update", "PartitionName=urgent", "State=DOWN")
    check_refusal(site, tmp_path, "#!/bin/sh", "State=DOWN")
    run_slurm_command("scontrol", "update", "PartitionName=urgent", "State=UP")

    wait_for(lambda: read_job(job_id)["JobState"] == "CANCELLED")
    if not creates_output_directories():
        (tmp_path / "my logs").mkdir()
    text = '#!/usr/bin/env sh\n#SBATCH --licenses=solver --output="my logs/%j.out" --input=file'
    assert request_script(site, tmp_path, text, environment={"PATH": "/bin"}).state == "succeeded"
    assert check_gate(site).requeued_task_count == 2


@pytest.mark.parametrize(
    ("topology", "option"),
    [(LEAF_LINES, ""), (LEAF_LINES + ROOT_LINE, "--switches=1")],
    ids=["unconnected", "switch_count"],
)
def test_script_gets_nodes_that_its_topology_permits(start_site, tmp_path, topology, option):
    site = start_site("TopologyPlugin=topology/tree", files={"topology.conf": topology})
    fill_pool(site)
    check_refusal(site, tmp_path, f"#!/bin/sh\n#SBATCH {option}", "Slurm cannot start", nodes=5)
    request = request_script(site, tmp_path, f"#!/bin/sh\n#SBATCH {option}", nodes=4)
    assert request.state == "succeeded", request.reason
    assert request.nodes in (["n1", "n3", "n5", "n7"], ["n2", "n4", "n6", "n8"])
    assert check_gate(site).requeued_task_count == 4 * 2


def test_script_avoids_a_type_of_node_that_slurm_rejects(start_site, base_port, tmp_path):
    site = start_site(
        f"NodeName=n[1-7] Port=[{base_port + 1}-{base_port + 7}] CPUs=2 Sockets=2 CoresPerSocket=1",
        f"NodeName=n8 Port={base_port + 8} CPUs=2 Sockets=1 CoresPerSocket=2",
    )
    fill_pool(site)
    request = request_script(site, tmp_path, "#!/bin/sh\n#SBATCH --cores-per-socket=2")
    assert (request.state, request.nodes) == ("succeeded", ["n8"]), request.reason
    assert check_gate(site).requeued_task_count == 2


@pytest.mark.parametrize("kind", ["magnetic", "ending"])
def test_script_runs_in_a_reservation_that_does_not_keep_it_out(start_site, tmp_path, kind):
    site = start_site()
    fill_pool(site)
    if kind == "magnetic":
        create_reservation(kind, "Duration=60", "Users=root", "Nodes=n[1-6]", "Flags=MAGNETIC,IGNORE_JOBS")
    else:
        create_reservation(kind, "EndTime=now+8seconds", "Users=nobody", "Nodes=n[1-6]", "Flags=IGNORE_JOBS")
    request = request_script(
        site, tmp_path, "#!/bin/sh", nodes=4, start_after_s=0 if kind == "magnetic" else 12
    )
    assert request.state == "succeeded", request.reason


def test_script_is_killed_at_its_walltime_unless_slurm_has_extended_it(start_site, tmp_path):
    site = start_site(min_nodes=2)
    wait_for(lambda: sum(node.state == "free" for node in site.client.list_nodes()) == 2)
    step = "srun sh -c 'trap \"touch survived\" TERM; while :; do sleep 0.1; done'"
    request = request_script(site, tmp_path, f"#!/bin/sh\n{step}", walltime_s=5)
    assert request.state == "failed" and "walltime of 5 s" in request.reason
    assert not (tmp_path / "nodes").exists() and not (tmp_path / "survived").exists()

    started_at_s = time.monotonic()
    extension = "scontrol update JobId=$SLURM_JOB_ID TimeLimit=2; sleep 12"
    assert request_script(site, tmp_path, f"#!/bin/sh\n{extension}", walltime_s=8).state == "succeeded"
    assert time.monotonic() - started_at_s > 12
