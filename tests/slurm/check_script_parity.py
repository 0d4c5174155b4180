"""A real Slurm gives the results that tests/sbatch expects. test_real_slurm.py runs this file."""

import copy
import os
import re
import subprocess

from nodelease.verify.waiting import wait_until
from tests.sbatch import corpus
from tests.slurm.private_slurm import run_slurm_command, start_private_slurm


def run_script(directory, name):
    directory.mkdir()
    corpus.prepare_directory(directory, name)
    argv = ["sbatch", "--parsable", "job.sh", *corpus.ARGUMENTS]
    process = subprocess.run(
        argv, cwd=directory, env=os.environ | {"SUBMITTED": "yes"}, stdout=subprocess.PIPE
    )
    job_id = int(process.stdout)
    wait_until(lambda: not run_slurm_command("squeue", "--noheader"), 120, f"the end of {name}")
    description = run_slurm_command("scontrol", "show", "job", str(job_id))
    exit_code, node_list = re.search(r"(?s) ExitCode=(\d+).*? NodeList=(\S+)", description).groups()
    node_names = run_slurm_command("scontrol", "show", "hostnames", node_list).split()
    return corpus.read_results(directory, job_id, node_names, int(exit_code))


def get_expected_results():
    """Slurm 22.05 puts a step on the job's first idle node, and 24.11 on the one after the previous step."""
    results = copy.deepcopy(corpus.RESULTS)
    if tuple(map(int, re.findall(r"\d+", run_slurm_command("sbatch", "--version")))) >= (24, 11):
        lines = results["steps"]["files"]["out.txt"]
        lines[lines.index("srun -n 1") + 1] = "0 0 0 NODE2 1"
    return results


def test_slurm_gives_the_expected_results_of_the_scripts(base_port, tmp_path):
    with start_private_slurm(4, cpu_count=4, base_port=base_port):
        assert {name: run_script(tmp_path / name, name) for name in corpus.SCRIPTS} == get_expected_results()
