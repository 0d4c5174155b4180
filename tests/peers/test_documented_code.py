"""The code blocks of docs/integrations.md."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.documentation import find_code_block, run_script

PAGE = "docs/integrations.md"
PARSL_WORKFLOW = """
    print(parsl.python_app(lambda value: value**2)(7).result())
    parsl.dfk().cleanup()
"""
DASK_VOLUME = """
    import dask.array
    volume = dask.array.arange(99, chunks=10)
"""


@pytest.fixture(autouse=True)
def start_pilot(idle_client, monkeypatch):
    monkeypatch.setenv("PATH", f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}")
    idle_client.start_pilot("tomo", 2)
    yield
    assert idle_client.list_tasks("tomo")


@pytest.mark.parametrize("name", ["NodeleaseExecutor", "NodeleaseProvider"])
def test_parsl(name):
    assert run_script(find_code_block(PAGE, "python", name), PARSL_WORKFLOW) == "49\n"


@pytest.mark.parametrize("text", ["scheduler=executor", "NodeleaseCluster"])
def test_dask(text):
    block = find_code_block(PAGE, "python", text).replace("login1", "127.0.0.1")
    assert run_script(DASK_VOLUME, block, "print(mean)") == "49.0\n"


def test_snakemake():
    Path("Snakefile").write_text('rule count:\n    output: "count.txt"\n    shell: "seq 3 > {output}"\n')
    subprocess.run(find_code_block(PAGE, "sh", "snakemake"), shell=True, check=True)
    assert Path("count.txt").read_text() == "1\n2\n3\n"
