"""The GPUs that an agent may hand out. A batch system or an administrator restricts them by variables."""

from collections.abc import Mapping

from nodelease.protocol.errors import InvalidInputError

_DEVICE_VARIABLES = (
    "CUDA_VISIBLE_DEVICES",
    "CUDA_DEVICE_ORDER",  # It decides which device an index means.
    "ROCR_VISIBLE_DEVICES",
    "HIP_VISIBLE_DEVICES",
    "GPU_DEVICE_ORDINAL",
    "ZE_AFFINITY_MASK",
)


def select_device_variables(environment: Mapping[str, str]) -> dict[str, str]:
    """Return the agent's restrictions, which hold for its commands too."""
    return {name: environment[name] for name in _DEVICE_VARIABLES if name in environment}


def select_gpu_devices(gpu_count: int, environment: Mapping[str, str]) -> tuple[str, ...]:
    """Return the index or UUID of each of `gpu_count` GPUs, or none if the agent is not restricted."""
    if not gpu_count or (text := environment.get("CUDA_VISIBLE_DEVICES")) is None:
        return ()
    devices: list[str] = []
    for item in map(str.strip, text.split(",")):
        if item in devices or not (item.isdecimal() or item.startswith(("GPU-", "MIG-"))):
            break  # CUDA ignores the items from the first invalid one on.
        devices.append(item)
    if len(devices) < gpu_count:
        raise InvalidInputError(
            f"$gpus exceeds the {len(devices)} devices of CUDA_VISIBLE_DEVICES={text!r}; "
            "lower --gpus, or list a distinct index or UUID for each GPU",
            gpus=gpu_count,
        )
    return tuple(devices[:gpu_count])
