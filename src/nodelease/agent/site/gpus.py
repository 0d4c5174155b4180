"""The GPUs that an agent may hand out. A batch system or an administrator restricts them by variables."""

from collections.abc import Mapping

from nodelease.gpus import CUDA_VARIABLE, GPU_VARIABLES, read_gpu_selection
from nodelease.protocol.errors import InvalidInputError

_ORDER_VARIABLES = ("CUDA_DEVICE_ORDER", "ZE_FLAT_DEVICE_HIERARCHY")  # They decide what an index means.


def select_device_variables(gpu_count: int, environment: Mapping[str, str]) -> dict[str, str]:
    """Return the agent's variables that hold for its commands too. With GPUs, each has its own selection."""
    names = _ORDER_VARIABLES if gpu_count else (*_ORDER_VARIABLES, *GPU_VARIABLES)
    return {name: environment[name] for name in names if name in environment}


def select_gpu_devices(gpu_count: int, environment: Mapping[str, str]) -> tuple[str, tuple[str, ...]]:
    """Return the `gpu_variable` and the `gpu_devices` of the node's description."""
    variable, devices = read_gpu_selection(environment) if gpu_count else (CUDA_VARIABLE, None)
    if devices is not None and len(devices) < gpu_count:
        selection = " and ".join(
            f"{name}={environment[name]!r}" for name in GPU_VARIABLES if name in environment
        )
        raise InvalidInputError(
            f"$gpus exceeds the {len(devices)} devices of {selection}; "
            "lower --gpus, or list a distinct index or UUID for each GPU",
            gpus=gpu_count,
        )
    return variable, tuple(devices or ())[:gpu_count]
