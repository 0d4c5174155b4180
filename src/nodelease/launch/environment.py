"""The variables by which ranks, MPI libraries and other launchers find the run."""

import os
import re
import sys

from nodelease.gpus import GPU_VARIABLES, RELATIVE_VARIABLES, ROCR_VARIABLE, create_gpu_variables
from nodelease.launch.layout import RunContext, Step, derive_key, select_share
from nodelease.protocol.identifiers import split_address
from nodelease.protocol.inheritance import RUN_NAMES_VARIABLE

MPI_VARIABLE = "NODELEASE_MPI"  # With the value "none", each MPI program is a world of its own.
SOCKET_VARIABLE = "NODELEASE_LAUNCH_SOCKET"
# It identifies the run from whose command the process stems. In a step from outside it is empty.
RUN_DIGEST_VARIABLE = "NODELEASE_LAUNCH_RUN"
TOKEN_VARIABLE = "NODELEASE_SERVER_TOKEN"
# From `srun`: the indices of the GPUs that the step has on each of its nodes, such as "0,1;2,3".
STEP_GPUS_VARIABLE = "NODELEASE_STEP_GPUS"
EXPORT_OPTION = "--export-all"  # The remote shell passes its caller's variables, and starts no shell.
OPEN_MPI_HOSTFILE_SUFFIX = ".openmpi"
MASTER_PORTS = range(20_000, 30_000)  # Below the kernel's ephemeral ports.

_REMOTE_SHELL_PATH = os.path.join(os.path.dirname(__file__), "nodelease-rsh")
_MPI_DEFAULTS = {
    "OMPI_MCA_schizo": "^orte,slurm",  # These components of Open MPI 4 would declare the rank a singleton.
    "MPIR_CVAR_PMI_VERSION": "1",  # MPICH 5 refuses to choose if it finds the variables of both protocols.
}
# A step's caller may replace them. Each also gets its original value under `_DEFAULT_PREFIX`.
_REPLACEABLE_NAMES = ("MASTER_ADDR", "MASTER_PORT")
# These select devices. Their original values are the rank's, or on a node without GPUs the agent's.
_DEVICE_NAMES = (*GPU_VARIABLES, "NVIDIA_VISIBLE_DEVICES")
# mpirun can copy its variables to all nodes, so the command of a run with `is_once` lacks these.
NODE_IDENTITY_VARIABLES = ("NODELEASE_NODE", "NODELEASE_NODE_RANK")
_DEFAULT_PREFIX = "NODELEASE_DEFAULT_"
DEFAULT_TMPDIR_VARIABLE = f"{_DEFAULT_PREFIX}TMPDIR"
# A submission omits these as its login's. In a run, only the account or the script has set them.
_SCRIPT_NAME_PATTERN = re.compile(r"(PBS|LSB|SSH|XDG|DBUS)_\w*|DISPLAY|HOME|USER|LOGNAME|SHLVL")
_HANDSHAKE_TIMEOUT_S = "600"  # After it, Open MPI 5 would continue as a singleton.


def get_python_path() -> str:
    return os.pathsep.join(filter(None, sys.path))


def derive_first_pmi_id(secret: bytes, step_id: str) -> int:
    """Return the `PMI_ID` of local rank 0, a C int. Other accounts reach the PMI port, but do not know it."""
    return int.from_bytes(derive_key(secret, f"pmi {step_id}".encode())) % (2**31 - 2**16)


def derive_pmix_namespace(secret: bytes, step_id: str) -> str:
    return f"nodelease-{derive_key(secret, f'pmix {step_id}'.encode())[:16].hex()}"


def derive_run_digest(secret: bytes) -> str:
    return derive_key(secret, b"run digest")[:8].hex()


def is_external_process(secret: bytes) -> bool:
    """Return whether this process does not stem from the command of the run that has `secret`."""
    digest = derive_run_digest(secret)  # An agent up to release 0.4.0 sets none.
    return SOCKET_VARIABLE not in os.environ or os.environ.get(RUN_DIGEST_VARIABLE, digest) != digest


def get_changed_variables() -> dict[str, str]:
    """Return the replaceable variables whose values in this process are not those that the run has set."""
    names = [name for name in _REPLACEABLE_NAMES if _DEFAULT_PREFIX + name in os.environ]
    if RUN_DIGEST_VARIABLE in os.environ:  # An agent up to release 0.4.0 passes no original value.
        names += _DEVICE_NAMES
    variables = {name: os.environ[name] for name in names if name in os.environ}
    return {name: value for name, value in variables.items() if os.getenv(_DEFAULT_PREFIX + name) != value}


def list_script_names() -> list[str]:
    """Return what "ALL" adds for a step from inside a run. Nodes keep their TMPDIR unless it has changed."""
    names = list(filter(_SCRIPT_NAME_PATTERN.fullmatch, os.environ))
    if (tmpdir := os.environ.get("TMPDIR")) and tmpdir != os.environ.get(DEFAULT_TMPDIR_VARIABLE, tmpdir):
        names.append("TMPDIR")
    return names


def remove_default_devices(variables: dict[str, str]) -> dict[str, str]:
    """Omit the selections of devices that the run has made for the node on which `variables` were set."""
    return {
        name: value
        for name, value in variables.items()
        if name not in _DEVICE_NAMES or variables.get(_DEFAULT_PREFIX + name) != value
    }


def create_device_defaults(device_variables: dict[str, str]) -> dict[str, str]:
    """Return the variables by which a step's client tells the node's `device_variables` from a selection."""
    return {
        _DEFAULT_PREFIX + name: value for name, value in device_variables.items() if name in _DEVICE_NAMES
    }


def create_run_variables(secret: bytes, step: Step, hostfile_path: str, *, is_once: bool) -> dict[str, str]:
    """`step` is the run's command."""
    variables = {
        "NODELEASE_NODE_RANK": str(step.node_index),
        RUN_DIGEST_VARIABLE: derive_run_digest(secret),
        "NODELEASE_HOSTFILE": hostfile_path,
        "NODELEASE_RSH": _REMOTE_SHELL_PATH,
        "NODELEASE_PYTHON": sys.executable,
        "NODELEASE_PYTHONPATH": get_python_path(),
    }
    if first_address := step.addresses.get(0):
        port_index = int.from_bytes(derive_key(secret, b"master port")) % len(MASTER_PORTS)
        variables["MASTER_ADDR"] = split_address(first_address)[0]
        variables["MASTER_PORT"] = str(MASTER_PORTS[port_index])
    if is_once:
        variables |= {
            "HYDRA_HOST_FILE": hostfile_path,
            "HYDRA_RMK": "user",
            "HYDRA_LAUNCHER": "rsh",
            "HYDRA_LAUNCHER_EXEC": _REMOTE_SHELL_PATH,
            # Hydra would copy this node's variables to all ranks, so the remote shell passes the others.
            "HYDRA_ENV": "none",
            "HYDRA_LAUNCHER_AUTOFORK": "0",  # The first node's ranks get its variables from that shell too.
            "HYDRA_LAUNCHER_EXTRA_ARGS": EXPORT_OPTION,
            "I_MPI_HYDRA_HOST_FILE": hostfile_path,
            "I_MPI_HYDRA_BOOTSTRAP": "rsh",
            "I_MPI_HYDRA_BOOTSTRAP_EXEC": _REMOTE_SHELL_PATH,
            "OMPI_MCA_orte_default_hostfile": hostfile_path + OPEN_MPI_HOSTFILE_SUFFIX,
            "OMPI_MCA_plm_rsh_agent": _REMOTE_SHELL_PATH,
            "OMPI_MCA_plm": "^slurm",
            "OMPI_MCA_ras": "^slurm",
            "PRTE_MCA_prte_default_hostfile": hostfile_path + OPEN_MPI_HOSTFILE_SUFFIX,
            "PRTE_MCA_plm_ssh_agent": _REMOTE_SHELL_PATH,
            "PRTE_MCA_plm": "^slurm",
            "PRTE_MCA_ras": "^slurm",
        }
    return variables


def create_rank_variables(
    context: RunContext,
    step: Step,
    local_rank: int,
    environment: dict[str, str],
    *,
    is_launcher: bool,
    step_variables: dict[str, str] | None = None,
) -> dict[str, str]:
    """Return what the rank gets on top of the user's `environment`. With `is_launcher`, it joins no world.

    `step_variables` are those that the caller of a step has set explicitly.
    """
    variables = context.node_variables | {
        "NODELEASE_RANK": str(step.get_rank(local_rank)),
        "NODELEASE_LOCAL_RANK": str(local_rank),
        # The ranks of mpirun inherit it from the script on the first node, and from a remote shell elsewhere.
        "NODELEASE_RANK_COUNT": str((context.command_step if is_launcher else step).rank_count),
    }
    if array_index := context.command.environment.get("NODELEASE_ARRAY_INDEX"):
        variables["NODELEASE_ARRAY_INDEX"] = array_index
    defaults = {}
    if (
        variables.get("MASTER_ADDR", "").startswith("127.")
        and "OMPI_MCA_btl_tcp_if_exclude" not in environment
    ):
        # The nodes share a machine. Open MPI 5 finds no route between two ranks with one external address.
        defaults["OMPI_MCA_btl_tcp_if_include"] = "lo"
    step_variables = step_variables or {}
    for name in variables.keys() & _REPLACEABLE_NAMES:
        variables[_DEFAULT_PREFIX + name] = variables[name]
        variables[name] = step_variables.get(name, variables[name])
    gpus, divides_gpus = context.gpus, not is_launcher
    if "SLURM_STEP_ID" in step_variables:  # Slurm's tasks share their GPUs, and select one by SLURM_LOCALID.
        variables |= _create_slurm_variables(context, step, local_rank)
        divides_gpus = "SLURM_GPUS_PER_TASK" in step_variables
        if (selections := step_variables.get(STEP_GPUS_VARIABLE)) is not None:
            indices = "".join(selections.split(";")[step.node_index :][:1]).split(",")
            gpus = [gpu for index, gpu in enumerate(gpus) if str(index) in indices]
    if context.gpus:
        share = (local_rank, step.ranks_per_node) if divides_gpus else (0, 1)
        variables |= _create_gpu_share(context, gpus, *share, step_variables)
    if not is_launcher:
        if step.node_count > 1 and "MASTER_ADDR" in variables:  # torchrun's options default to these.
            defaults["PET_NNODES"], defaults["PET_NODE_RANK"] = str(step.node_count), str(step.node_index)
            first_host = split_address(step.addresses[0])[0]
            defaults["PET_MASTER_ADDR"] = step_variables.get("MASTER_ADDR", first_host)
            defaults["PET_MASTER_PORT"] = variables["MASTER_PORT"]
        if step.rank_count > 1 and environment.get(MPI_VARIABLE, "").lower() != "none":
            variables |= _create_mpi_variables(context, step, local_rank)
            defaults |= _MPI_DEFAULTS
    variables |= {name: value for name, value in defaults.items() if name not in environment}
    names = (name for name in variables if not name.startswith(("NODELEASE_", "PMI_", "PMIX_SERVER_")))
    variables[RUN_NAMES_VARIABLE] = ",".join(names)
    return variables


def _create_slurm_variables(context: RunContext, step: Step, local_rank: int) -> dict[str, str]:
    return {
        "SLURM_PROCID": str(step.get_rank(local_rank)),
        "SLURM_LOCALID": str(local_rank),
        "SLURM_NODEID": str(step.node_index),
        "SLURM_GTIDS": ",".join(map(str, range(step.get_rank(0), step.get_rank(step.ranks_per_node)))),
        "SLURMD_NODENAME": context.node_name,
    }


def _create_gpu_share(
    context: RunContext, gpus: list[str], local_rank: int, ranks_per_node: int, step_variables: dict[str, str]
) -> dict[str, str]:
    """Divide `gpus` among the node's ranks, or those of them that the caller of a step has selected."""
    share = select_share(gpus, local_rank, ranks_per_node)
    selections = {name: step_variables[name] for name in GPU_VARIABLES if name in step_variables}
    variables = create_gpu_variables(context.gpu_variable, share)
    defaults = create_device_defaults(variables)
    if selections:
        variables = create_gpu_variables(context.gpu_variable, context.gpus) | selections
        if not selections.keys().isdisjoint(RELATIVE_VARIABLES):  # Their indices refer to ROCr's whole list.
            selections.pop(ROCR_VARIABLE, None)
        for name, text in selections.items():
            variables[name] = ",".join(select_share(text.split(","), local_rank, ranks_per_node))
    return variables | defaults


def _create_mpi_variables(context: RunContext, step: Step, local_rank: int) -> dict[str, str]:
    rank, address = str(step.get_rank(local_rank)), f"{context.pmi_host}:{context.pmi_port}"
    server_uris = {
        f"PMIX_SERVER_URI{version}": f"nodelease.0;tcp4://{address}" for version in (2, 21, 3, 4, 41)
    }
    return {
        "PMI_PORT": address,
        "PMI_ID": str(derive_first_pmi_id(context.secret, step.id) + local_rank),
        "PMI_RANK": rank,
        "PMI_SIZE": str(step.rank_count),
        "MPI_LOCALRANKID": str(local_rank),
        "MPI_LOCALNRANKS": str(step.ranks_per_node),
        "PMIX_NAMESPACE": derive_pmix_namespace(context.secret, step.id),
        "PMIX_RANK": rank,
        "PMIX_HOSTNAME": context.node_name,
        "PMIX_SECURITY_MODE": "native",
        "PMIX_GDS_MODULE": "hash",
        "PMIX_MCA_ptl_base_handshake_wait_time": _HANDSHAKE_TIMEOUT_S,
        **server_uris,
    }
