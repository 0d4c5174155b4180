"""Independent Snakemake jobs draw the same numbers from `numpy.random`. No fault is needed.

Steps: a Snakemake plugin that imports `numpy.random` is installed, but not used. The official
    snakemake-executor-plugin-slurm 2.8.0 does that through pandas. If it is absent, the script puts a
    minimal plugin with that import on PYTHONPATH. A rule with `run:` writes `numpy.random.random()` for 12
    replicates, on a pilot with 2 slots. The control is the same workflow with Snakemake's local executor.
Promise: INT-9, LIM-13. journal/snakemake.md: "no state passes from one job to the next".
Expected: 12 distinct numbers.
Got (0.4.0): 2 distinct numbers, one for each slot, and the workflow succeeds. Every replicate of a Monte
    Carlo run or a bootstrap on one slot is the same sample.
Cause: integrations/snakemake_worker.py:67 imports all installed plugins, and line 38 forks each job from
    that process. NumPy seeds its global generator at the import, and unlike `random` not after a fork.
Needs: the extra `snakemake`, and NumPy.
"""

import importlib.util
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import read_snakemake_log, start_snakemake
from support import Result, require_control, require_setup, run_reproduction, start_cluster

REPLICATE_COUNT = 12
SNAKEFILE = f"""
rule all:
    input: expand("sample/{{n}}", n=range({REPLICATE_COUNT}))

rule draw:
    output: "sample/{{n}}"
    run:
        import numpy
        Path(output[0]).write_text(repr(numpy.random.random()))
"""
PLUGIN_SOURCE = """
import numpy.random
from snakemake_interface_executor_plugins.executors.remote import RemoteExecutor
from snakemake_interface_executor_plugins.settings import CommonSettings

common_settings = CommonSettings(non_local_exec=True, implies_no_shared_fs=False, job_deploy_sources=False)


class Executor(RemoteExecutor):
    pass
"""


def create_plugin_environment():
    if importlib.util.find_spec("snakemake_executor_plugin_slurm"):
        return {}
    (package := Path("plugins/snakemake_executor_plugin_unused")).mkdir(parents=True)
    (package / "__init__.py").write_text(PLUGIN_SOURCE)
    paths = [os.path.abspath("plugins"), os.environ.get("PYTHONPATH")]
    return {"PYTHONPATH": os.pathsep.join(filter(None, paths))}


def check_samples(directory, pilot, environment):
    exit_code = start_snakemake(directory, SNAKEFILE, pilot=pilot, environment=environment).wait()
    require_setup(exit_code == 0, f"Snakemake has {exit_code=}: {read_snakemake_log(directory)[-500:]}")
    distinct_count = len({path.read_text() for path in Path(directory, "sample").iterdir()})
    message = f"{REPLICATE_COUNT} successful jobs drew {distinct_count} distinct random numbers"
    return Result(distinct_count == REPLICATE_COUNT, message)


def check_random_numbers():
    with start_cluster(2) as cluster:
        cluster.start_pilot("tomo", 2)
        environment = create_plugin_environment()
        require_control(check_samples("control", None, environment))
        return check_samples("workflow", "tomo", environment)


run_reproduction(check_random_numbers)
