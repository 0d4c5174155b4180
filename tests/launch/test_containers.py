"""`--container` with bubblewrap, which dies at the signal of a notice, and then kills its container."""

import shutil
import subprocess
import sys

import pytest

from nodelease.config import Container
from nodelease.protocol.errors import InvalidInputError
from tests.guest import needs_guest, run_guest_checks
from tests.launch.container_checks import *  # noqa: F403
from tests.launch.container_checks import write_marker

pytestmark = pytest.mark.slow

# The ranks of a node need one PID namespace for their shared memory, so only a task gets its own.
LAUNCHER = 'exec bwrap ${{NODELEASE_TASK_ID:+--unshare-pid}} --ro-bind / / --bind "$TMPDIR" "$TMPDIR" "$@"'
COMMAND = [
    *("sh", "-c", LAUNCHER, "sh", "--die-with-parent", "--ro-bind", "{image}", "/mnt"),
    *("--dev-bind", "/dev", "/dev", "--proc", "/proc", "--bind", "{run_directory}", "{run_directory}"),
    *("--bind", "{working_directory}", "{working_directory}", "--"),
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    if not shutil.which("bwrap"):
        pytest.skip("needs bubblewrap")
    policy = {"urgent_headroom_nodes": 0}
    return start_module_cluster(2, 2, replicas=1, policy=policy, container={"command": COMMAND})


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    write_marker(directory := tmp_path_factory.mktemp("image {with} braces"))
    return str(directory)


@pytest.mark.parametrize(
    ("options", "message"),
    [({"container": "--bind=/"}, "container"), ({"container": "x", "is_once": True}, "steps of a script")],
)
def test_invalid_use_is_refused(client, options, message):
    with pytest.raises(InvalidInputError, match=message):
        client.submit_job(["true"], nodes=1, walltime_s=60, **options)


@pytest.mark.parametrize("image", ["/missing/image", "missing.sif"])
def test_request_checks_the_image_before_it_takes_nodes(client, image):
    with pytest.raises(InvalidInputError, match=f"{image}' cannot be read.*no task was killed"):
        client.request_urgent(["true"], nodes=1, deadline_s=60, walltime_s=60, container=image)


@pytest.mark.parametrize("command", [("bwrap",), ("run", "{image}", "{home}"), ("run", "{image}}")])
def test_site_command_needs_known_placeholders(command):
    with pytest.raises(ValueError, match="must contain"):
        Container(command=command)


@needs_guest
@pytest.mark.release
@pytest.mark.cores(3)
@pytest.mark.timeout(2400)
def test_with_apptainer(tmp_path, tmp_path_factory):
    """Debian 12 has no Apptainer, so it comes from conda-forge."""
    prefix = tmp_path_factory.mktemp("apptainer") / "prefix"
    script = (
        "import asyncio, sys, rattler\n"
        "packages = rattler.VirtualPackage.detect()\n"
        "records = asyncio.run(rattler.solve(['conda-forge'], ['apptainer'], virtual_packages=packages))\n"
        "asyncio.run(rattler.install(records, sys.argv[1], show_progress=False))\n"
    )
    subprocess.run([sys.executable, "-c", script, prefix], check=True)
    variables = ["/usr/bin/env", f"PATH={prefix}/bin:/usr/sbin:/usr/bin"]
    run_guest_checks(tmp_path, "tests/launch/guest_apptainer.py", variables, memory_mb=3072)
