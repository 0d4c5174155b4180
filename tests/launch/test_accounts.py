"""Worlds and steps on agents without root, and for a user who is not the root agent's."""

import os
import pwd
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path

import pytest

import nodelease
from nodelease import Client
from nodelease.client.config import load_client_config
from nodelease.store.binary import find_etcd
from nodelease.verify.waiting import wait_until
from tests.launch.support import list_expected_lines, run_request, select_world_lines, start_request

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="without root, the other tests show this")


def find_public_python(options):
    """The tests' own interpreter may be in root's home directory."""
    for path in (sys.executable, f"/usr/bin/python3.{sys.version_info.minor}"):
        argv = ["sh", "-c", '"$0" -c "import nodelease.cli.main"', path]
        if subprocess.run(argv, capture_output=True, **options).returncode == 0:
            return path
    return pytest.skip("the account nobody can run no Python with this package")


@pytest.fixture(scope="module", params=["nobody", "root"], ids="agents_of_{}".format)
def client_of_nobody(request):
    account = pwd.getpwnam("nobody")
    with tempfile.TemporaryDirectory() as directory:
        os.chown(directory, account.pw_uid, -1)
        package_paths = [str(Path(nodelease.__file__).parents[1]), sysconfig.get_path("purelib")]
        environment = {"PATH": os.defpath, "PYTHONPATH": os.pathsep.join(package_paths)}
        environment["NODELEASE_ETCD"] = shutil.copy(find_etcd(), directory)
        options = {"env": environment, "cwd": directory}
        nobody_options = options | {"user": account.pw_uid, "group": account.pw_gid, "extra_groups": []}
        argv = [find_public_python(nobody_options), "-m", "nodelease", "local"]
        options = nobody_options if request.param == "nobody" else options
        state_option = f"--state-dir={directory}/state"
        container_option = '--set=container.command=["bwrap","--die-with-parent","--dev-bind","{image}","/"]'
        up_arguments = ["up", "--nodes=2", "--slots=2", "--replicas=1", state_option, container_option]
        subprocess.run([*argv, *up_arguments], check=True, **options)
        try:
            for path in (state := Path(directory, "state"), state / "data", *state.glob("data/node*")):
                path.chmod(0o711)  # As the agent's unit has it, so that the user reaches the hostfile.
            config = load_client_config(f"{directory}/state/client.toml")
            with Client(f"{directory}/state/client.toml") as client:
                token, _ = client.create_token("nobody", "urgent", urgent_node_quota=2)
            config_path = Path(directory, "nobody.toml")
            config_path.write_text(
                f"endpoints = {config.endpoints}\ntoken = {token!r}\nca_file = {config.ca_file!r}"
            )
            with Client(config_path) as client:
                yield client, directory
        finally:
            subprocess.run([*argv, "down", state_option], check=True, **options)


@pytest.mark.parametrize("is_once", [False, True], ids=["command", "mpirun"])
def test_world_runs_as_the_user(client_of_nobody, mpi, is_once):
    client, directory = client_of_nobody
    argv = ["sh", "-c", 'id -un; exec "$0"', mpi.build_program(directory)]
    request, output = run_request(
        client,
        [mpi.launcher, *argv] if is_once else argv,
        2,
        ranks_per_node=2,
        is_once=is_once,
        working_directory=directory,
        environment=mpi.environment | {"PATH": os.defpath},
        export="NONE",
    )
    assert request.state == "succeeded", output
    assert (select_world_lines(output), output.split().count("nobody")) == (list_expected_lines(2, 2), 4)


def test_batch_script_runs_as_the_user(client_of_nobody, tmp_path):
    client, directory = client_of_nobody
    (tmp_path / "job.sh").write_text("#!/bin/sh\n#SBATCH -o %u.txt\nsrun id -un\n")
    options = {"is_batch_script": True, "working_directory": directory, "export": "NONE"}
    request, output = run_request(client, [tmp_path / "job.sh"], 2, **options)
    assert request.state == "succeeded", output
    assert (path := Path(directory, "nobody.txt")).read_text() == "nobody\n" * 2 and path.owner() == "nobody"


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
def test_container_of_the_user_gets_its_notice(client_of_nobody):
    client, directory = client_of_nobody
    script = "trap 'sleep 0.2; touch saved; exit' TERM; touch started; while :; do sleep 0.05; done"
    options = {"container": "/", "working_directory": directory, "export": "NONE"}
    request = start_request(client, ["sh", "-c", script], 1, **options)
    wait_until(Path(directory, "started").exists, 60, "the container")
    client.release_urgent(request.id)
    assert Path(directory, "saved").exists()
