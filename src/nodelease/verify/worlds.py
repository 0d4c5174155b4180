"""Urgent commands that form a world beside their probes, and the lines that their ranks leave as evidence."""

import shutil
import subprocess
import sysconfig
from collections.abc import Sequence
from importlib import resources
from pathlib import Path

from nodelease.protocol.errors import NodeleaseError

_SCRIPT = 'program=$0 path=$1; shift; "$@" & "$program" >> "$path" && wait $!'


def build_mpi_program(directory: Path) -> Path | None:
    """Return world.c compiled by the `mpicc` of this environment or of PATH, or None without a compiler."""
    compiler = shutil.which("mpicc", path=sysconfig.get_path("scripts")) or shutil.which("mpicc")
    if compiler is None or shutil.which("cc") is None:
        return None
    with resources.as_file(resources.files(__package__) / "world.c") as source_path:
        argv = [compiler, str(source_path), "-o", str(directory / "world")]
        process = subprocess.run(argv, capture_output=True, text=True)
    if process.returncode != 0:
        raise NodeleaseError(f"mpicc cannot compile an MPI program: {process.stderr}")
    return directory / "world"


def write_pmi_program(directory: Path) -> Path:
    source = resources.files(__package__).joinpath("world.pl").read_text()
    (path := directory / "world.pl").write_text(f"#!{shutil.which('perl')}\n{source}")
    path.chmod(0o755)
    return path


def add_world(probe: Sequence[str], program: Path, evidence_directory: Path, owner: str) -> list[str]:
    return ["sh", "-c", _SCRIPT, str(program), str(evidence_directory / f"world.{owner}"), *probe]


def read_world_ranks(evidence_directory: Path, owner: str) -> list[tuple[int, int, int]]:
    """Return what each rank has seen: its number, the size of its world, and the sum of all numbers."""
    path = evidence_directory / f"world.{owner}"
    rows = map(str.split, path.read_text().splitlines() if path.exists() else ())
    return sorted((int(row[1]), int(row[2]), int(row[4])) for row in rows if row[:1] == ["world"])
