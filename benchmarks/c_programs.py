"""Compiles the C programs of the benchmarks."""

import shutil
import subprocess
from pathlib import Path

from nodelease.protocol.errors import NodeleaseError
from nodelease.verify.evidence import Evidence


def compile_program(name: str, directory: Path, *options: str) -> Path:
    """Compile NAME.c into `directory`."""
    if (compiler := shutil.which("cc")) is None:
        raise NodeleaseError(f"{name}.c needs a C compiler named cc on PATH")
    source_path, program_path = Path(__file__).with_name(f"{name}.c"), directory / name
    subprocess.run([compiler, "-O2", *options, "-o", program_path, source_path], check=True)
    return program_path


def use_static_probe(evidence: Evidence) -> None:
    """Make `evidence` create commands that run probe.c, which has no heavy mode."""
    program_path = compile_program("probe", evidence.directory, "-static")
    evidence.command_prefix = (str(program_path), str(evidence.directory))
