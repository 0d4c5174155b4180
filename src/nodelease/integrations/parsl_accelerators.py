"""Prints a script that sets "$@" to a manager's accelerators. Its arguments are the executor's.

Parsl pins a worker to a name of the whole machine, but the manager may have only some of the GPUs.
"""

import os
import shlex
import sys
from collections.abc import Mapping, Sequence

from nodelease.gpus import ROCR_VARIABLE, read_gpu_selection
from nodelease.protocol.errors import InvalidInputError


def select_accelerators(names: Sequence[str], devices: Sequence[str]) -> list[str]:
    """Read each number in `names` as an index of `devices`, and omit the names of other GPUs.

    No name is repeated, because Parsl divides the numbers if it has more workers than the machine has GPUs.
    """
    devices_by_name = {device: device for device in devices if not device.isdecimal()}  # UUIDs.
    devices_by_name |= {str(index): device for index, device in enumerate(devices)}
    selected_names = []
    for name in names:
        parts = [part.strip().partition(".") for part in name.split(",")]  # "0.1" is a tile of device 0.
        if all(device in devices_by_name for device, _, _ in parts):
            selected_names.append(
                ",".join(devices_by_name[device] + dot + tile for device, dot, tile in parts)
            )
    if not selected_names:
        raise InvalidInputError(
            f"available_accelerators={list(names)} names none of the manager's {len(devices)} GPUs; "
            "count them from 0, and pass gpus to a NodeleaseProvider that has slots"
        )
    return list(dict.fromkeys(selected_names))


def create_script(names: Sequence[str], environment: Mapping[str, str]) -> str:
    variable, devices = read_gpu_selection(environment)
    if devices is None:
        return shlex.join(["set", "--", *names])
    names = select_accelerators(names, devices)
    script = shlex.join(["set", "--", *names])
    if variable == ROCR_VARIABLE:
        # Parsl puts the name in CUDA's variable too, where HIP would read it as an index of ROCr's devices.
        indices = ",".join(map(str, range(names[0].count(",") + 1)))
        script += f"; export HIP_VISIBLE_DEVICES={indices}"
    return script


if __name__ == "__main__":
    print(create_script(sys.argv[1:], os.environ))
