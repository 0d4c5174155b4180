"""The MPI installations under test, and what the tests of worlds and steps share.

MPICH is that of the tests' environment, and Open MPI is Debian's. NODELEASE_TEST_MPI_PREFIXES adds those in a
list of directories, such as conda environments or a virtual environment with Intel's `impi-rt`.
"""

import os
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

import pytest

import nodelease.verify

SOURCE_PATH = Path(nodelease.verify.__file__).with_name("world.c")
NODELEASE = str(Path(sys.executable).with_name("nodelease"))
TIMEOUT_S = 60
# The ranks of all nodes share a few cores.
ENVIRONMENT = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"} | {
    "OMPI_MCA_mpi_yield_when_idle": "1",
    "OMPI_MCA_hwloc_base_binding_policy": "none",
}


@dataclass(frozen=True)
class Installation:
    name: str
    compiler: tuple[str, ...]
    launcher: str
    environment: dict[str, str] = field(default_factory=dict)

    def build_program(self, directory):
        """Return the path of the compiled world.c, or skip the test."""
        if not shutil.which(self.compiler[0]) or not shutil.which("cc"):
            pytest.skip(f"needs {self.compiler[0]} and a C compiler")
        path = Path(directory, f"world-{self.name}")
        if not path.exists():
            subprocess.run([self.compiler[0], SOURCE_PATH, "-o", path, *self.compiler[1:]], check=True)
        return str(path)


def describe_prefix(prefix):
    library_directory = prefix / "lib"
    options = [f"-I{prefix}/include", f"-Wl,-rpath,{library_directory}", "-Wl,--allow-shlib-undefined"]
    environment = {"MPI_HOME": str(prefix)}
    library_name, launcher_name = "libmpi.so", "mpirun"
    if not (prefix / "include/mpi.h").exists():  # `impi-rt` has no header, and MPICH's binary interface.
        library_name, launcher_name = "libmpi.so.12", "mpiexec.hydra"
        options += (f"-I{path}" for path in Path("/usr/include").glob("*/mpich"))
        environment |= {"I_MPI_ROOT": str(prefix), "FI_PROVIDER": "tcp"}
        environment["FI_PROVIDER_PATH"] = f"{library_directory}/libfabric"
    compiler = ("cc", *options, str(library_directory / library_name))
    return Installation(prefix.name, compiler, f"{prefix}/bin/{launcher_name}", environment)


MPICH = Installation("pypi-mpich", (f"{sys.prefix}/bin/mpicc",), f"{sys.prefix}/bin/mpirun")
OPEN_MPI = Installation("debian-openmpi", ("mpicc.openmpi",), "mpirun.openmpi")
_PREFIXES = filter(None, os.environ.get("NODELEASE_TEST_MPI_PREFIXES", "").split(os.pathsep))
INSTALLATIONS = [MPICH, OPEN_MPI, *(describe_prefix(Path(prefix)) for prefix in _PREFIXES)]


def list_expected_lines(node_count, ranks_per_node):
    size = node_count * ranks_per_node
    return sorted(f"world {rank} {size} {ranks_per_node} {sum(range(size))}" for rank in range(size))


def select_world_lines(text):
    return sorted(line for line in text.splitlines() if line.startswith("world "))


def start_request(client, argv, node_count, **options):
    options = {"deadline_s": TIMEOUT_S, "walltime_s": TIMEOUT_S} | options
    options["environment"] = ENVIRONMENT | options.get("environment", {})
    request = client.request_urgent(argv, nodes=node_count, **options)
    assert request.status == "granted", request
    return request


def read_logs(client, request):
    return [client.read_urgent_logs(request.id, rank=index).decode() for index in range(len(request.nodes))]


def run_request(client, argv, node_count, **options):
    """Return the ended request and the output of all its nodes."""
    request = client.wait_for_urgent(start_request(client, argv, node_count, **options).id)
    # Open MPI warns if its remote shell has reached its exec before the parent's `setpgid`.
    return request, re.sub(r".*plm:rsh: Warning: setpgid.*\n", "", "".join(read_logs(client, request)))
