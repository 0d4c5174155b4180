"""The variables that select GPUs. See journal/gpu-variables.md.

CUDA, ROCr and Level Zero each filter the machine's devices. HIP and AMD's OpenCL then filter those that ROCr
has left, by their index from 0, and HIP obeys CUDA's variable too.
"""

import os
from collections.abc import Mapping, Sequence

CUDA_VARIABLE = "CUDA_VISIBLE_DEVICES"
ROCR_VARIABLE = "ROCR_VISIBLE_DEVICES"
LEVEL_ZERO_VARIABLE = "ZE_AFFINITY_MASK"
# On AMD, their indices refer to ROCr's devices. The first one that is set decides.
RELATIVE_VARIABLES = ("HIP_VISIBLE_DEVICES", CUDA_VARIABLE, "GPU_DEVICE_ORDINAL")
GPU_VARIABLES = (*RELATIVE_VARIABLES, ROCR_VARIABLE, LEVEL_ZERO_VARIABLE)

# An empty value would not hide a device from Level Zero, nor from HIP without ROCr's.
_NO_GPU_VARIABLES = {CUDA_VARIABLE: "", ROCR_VARIABLE: "", LEVEL_ZERO_VARIABLE: "9999"}
_AMD_DRIVER_PATH = "/dev/kfd"
_NVIDIA_DRIVER_PATH = "/proc/driver/nvidia"


def read_gpu_selection(environment: Mapping[str, str]) -> tuple[str, list[str] | None]:
    """Return the variable that identifies this machine's GPUs, and the devices that `environment` selects.

    None stands for all devices. The names alone do not tell the vendor, because Slurm sets them all.
    """
    selections = {
        name: _parse_devices(name, text)
        for name in GPU_VARIABLES
        if (text := environment.get(name)) or (text is not None and name in (CUDA_VARIABLE, ROCR_VARIABLE))
    }
    relative_name = next((name for name in RELATIVE_VARIABLES if name in selections), None)
    if selections.keys() == {LEVEL_ZERO_VARIABLE}:
        return LEVEL_ZERO_VARIABLE, selections[LEVEL_ZERO_VARIABLE]
    is_amd = os.path.exists(_AMD_DRIVER_PATH) and not os.path.exists(_NVIDIA_DRIVER_PATH)
    if not is_amd and (CUDA_VARIABLE in selections or ROCR_VARIABLE not in selections):
        name = CUDA_VARIABLE if CUDA_VARIABLE in selections else relative_name or CUDA_VARIABLE
        return name, selections.get(name)
    devices, indices = selections.get(ROCR_VARIABLE), selections.get(relative_name or "")
    if devices is None or indices is None or indices == devices:  # Slurm gives both the same list.
        return ROCR_VARIABLE, indices if devices is None else devices
    devices_by_item = {str(index): device for index, device in enumerate(devices)}
    devices_by_item |= {device: device for device in devices if not device.isdecimal()}
    return ROCR_VARIABLE, [devices_by_item[item] for item in indices if item in devices_by_item]


def create_gpu_variables(variable: str, devices: Sequence[str]) -> dict[str, str]:
    """Return what shows a process only `devices`. `variable` is that of `read_gpu_selection`."""
    if not devices:
        return {variable: ""} | _NO_GPU_VARIABLES
    text = ",".join(devices)
    if variable == ROCR_VARIABLE:
        return {ROCR_VARIABLE: text, CUDA_VARIABLE: ",".join(map(str, range(len(devices))))}
    variables = {variable: text, CUDA_VARIABLE: text}
    if all(map(str.isdecimal, devices)):  # An Intel node needs no variable of the agent's.
        variables[LEVEL_ZERO_VARIABLE] = text
    return variables


def _parse_devices(name: str, text: str) -> list[str]:
    """Like CUDA and ROCr, ignore the items from the first invalid one on."""
    devices: list[str] = []
    for item in map(str.strip, text.split(",")):
        index = item.replace(".", "") if name == LEVEL_ZERO_VARIABLE else item  # DEVICE.TILE
        if item in devices or not (index.isdecimal() or item.startswith(("GPU-", "MIG-"))):
            break
        devices.append(item)
    return devices
