"""Captures this process's umask, soft limits and environment for the commands that it submits."""

import functools
import os
import re
from collections.abc import Sequence
from pathlib import Path

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.inheritance import (
    DEFAULT_VALUE_VARIABLE,
    LIMITS_VARIABLE,
    RUN_NAMES_VARIABLE,
    Inheritance,
    format_soft_limits,
    pack_variables,
)

# "ALL", "NONE", names as a list or separated by commas, or an earlier result of `capture_inheritance`.
Export = str | Sequence[str] | Inheritance

# They describe the submitter's machine, session or run, so "ALL" omits them.
_LOCAL_VARIABLE_PATTERN = re.compile(
    rb"""
    NODELEASE_(?!CONFIG$|MPI$).* | SLURMD?_(?!CONF).* | (PMI|OMPI_COMM_WORLD)_.*
    | PBS_((O_|JOB|NODE|ARRAY|NUM_).*|ENVIRONMENT|QUEUE|MOMPORT|TASKNUM|VNODENUM|NP|GPUFILE|MICFILE|WALLTIME)
    | LSB_((JOB|DJOB_|SUB_|EXEC_|BIND_|BATCH_).*|.*HOSTS|.*FILE|.*FILENAME|QUEUE|MAX_NUM_PROCESSORS)
    | FLUX_((JOB_|TASK_|PMI_).*|URI|KVS_NAMESPACE|ENCLOSING_ID|PROXY_REMOTE|TERMINUS_SESSION)
    | OMPI_MCA_(ess(_base_.*)?|pmix|initial_wdir) | ORTE_SCHIZO_DETECTION
    | OMPI_MCA_orte_(ess_.*|.*_uri|.*_session_dir|(bound_at_)?launch|precondition_.*|app_num|num_nodes)
    | OMPI_(APP_CTX_NUM_PROCS|NUM_APP_CTX|FIRST_RANKS|FILE_LOCATION|UNIVERSE_SIZE|COMMAND|ARGV)
    | PMIX_(?!MCA_).* | (CUDA|NVIDIA|ROCR|HIP)_VISIBLE_DEVICES | GPU_DEVICE_ORDINAL | ZE_AFFINITY_MASK
    | HOSTNAME | HOME | USER | LOGNAME | PWD | OLDPWD | SHLVL | TMPDIR | _
    | DISPLAY | SSH_(AUTH_SOCK|CLIENT|CONNECTION|TTY)
    | XDG_RUNTIME_DIR | XDG_SESSION_.* | DBUS_SESSION_BUS_ADDRESS | NOTIFY_SOCKET | LISTEN_(PID|FDS|FDNAMES)
    """,
    re.VERBOSE,
)
_NAME_PATTERN = re.compile(r"[^=\s\0]+")


def capture_inheritance(export: Export) -> Inheritance:
    if isinstance(export, Inheritance):
        return export
    # os.umask would change the value for a moment, in every thread.
    umask = Path("/proc/thread-self/status").read_bytes().partition(b"\nUmask:")[2].split()[0]
    variables = _pack_selection(tuple(os.environb.items()), _parse_export(export), format_soft_limits())
    return Inheritance(int(umask, 8), variables)


def _parse_export(export: Export) -> tuple[str, ...]:
    """Return the names, among which "ALL" may be."""
    items = export.split(",") if isinstance(export, str) else export
    if not isinstance(items, Sequence) or not all(
        isinstance(item, str) and _NAME_PATTERN.fullmatch(item.strip()) for item in items
    ):
        # The value is omitted because NAME=VALUE may hold a secret.
        raise InvalidInputError(
            "export is not ALL, NONE or a list of names; set a value with --env NAME=VALUE"
        )
    names = [name.upper() if name.upper() in ("ALL", "NONE") else name for name in map(str.strip, items)]
    if "NONE" in names and len(names) > 1:
        raise InvalidInputError(f"{export=} combines NONE with other names")
    if unset_names := [name for name in names if name not in ("ALL", "NONE") and name not in os.environ]:
        raise InvalidInputError(f"export names {unset_names}, which this environment does not have")
    return () if "NONE" in names else tuple(names)


@functools.lru_cache(maxsize=1)
def _pack_selection(
    variables: tuple[tuple[bytes, bytes], ...], names: tuple[str, ...], limits: bytes
) -> bytes:
    values = dict(variables)
    run_names = values.get(RUN_NAMES_VARIABLE.encode(), b"").split(b",")
    if default_value := values.get(DEFAULT_VALUE_VARIABLE.encode()):
        run_names = [name for name in run_names if values.get(name) == default_value]
    return pack_variables(
        {
            name: value
            for name, value in variables
            if os.fsdecode(name) in names
            or (
                "ALL" in names
                and name
                and name not in run_names
                and not _LOCAL_VARIABLE_PATTERN.fullmatch(name)
            )
        }
        | {LIMITS_VARIABLE.encode(): limits}
    )
