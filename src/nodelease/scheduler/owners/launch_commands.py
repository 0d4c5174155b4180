"""The command that a run's nodes execute, where it differs from the one that was submitted."""

from msgspec.structs import replace

from nodelease.protocol.containers import mark_container
from nodelease.protocol.message import Command
from nodelease.scheduler.entities import Run
from nodelease.scheduler.owners.dependencies import parse_array

# The agent sets both variables. A shell in place of `env` would drop the functions that bash has exported.
_SCRIPT_RUNNER = (
    *("/usr/bin/env", "-S", "${NODELEASE_PYTHON} -IS -c"),
    "import os, sys; sys.path[:0] = os.environ['NODELEASE_PYTHONPATH'].split(':'); "
    "from nodelease.integrations.sbatch.runner import main; sys.exit(main())",
)


def build_launch_command(run: Run) -> Command:
    record, command = run.record, run.record.spec.command
    if run.array is None and not record.spec.is_script and record.spec.container is None:
        return command
    variables = {}
    if array := run.array:
        command, variables["NODELEASE_ARRAY_INDEX"] = array.record.spec.command, str(record.array_index)
    if record.spec.is_script:
        variables |= {"SLURM_JOB_ID": str(record.number), "SLURM_JOB_USER": record.user}
        variables |= _create_array_variables(array, record.array_index) if array else {}
        command = replace(command, argv=(*_SCRIPT_RUNNER, *command.argv))
    if record.spec.container is not None:
        command = mark_container(command, record.spec.container)
    return replace(command, environment=command.environment | variables)


def _create_array_variables(array: Run, index: int) -> dict[str, str]:
    indices, _ = parse_array(array.record.spec.array or "")
    values = {
        "JOB_ID": array.record.number,
        "TASK_ID": index,
        "TASK_COUNT": len(indices),
        "TASK_MIN": indices[0],
        "TASK_MAX": indices[-1],
        "TASK_STEP": indices[1] - indices[0] if len(indices) > 1 else 1,
    }
    return {f"SLURM_ARRAY_{name}": str(value) for name, value in values.items()}
