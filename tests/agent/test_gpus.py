"""A command sees only its own GPUs, of those to which the agent is restricted, whatever their vendor."""

import asyncio
import sys

import pytest

from nodelease.agent.site.gpus import select_gpu_devices
from nodelease.protocol.errors import InvalidInputError
from tests.agent.harness import open_patched_site
from tests.launch.test_agent import run_ranks

CUDA, HIP, ROCR, LEVEL_ZERO = (
    *("CUDA_VISIBLE_DEVICES", "HIP_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES", "ZE_AFFINITY_MASK"),
)
ORDINAL = "GPU_DEVICE_ORDINAL"
MACHINE_DEVICES = ["0", "1", "2", "3"]
SLURM_VARIABLES = dict.fromkeys((CUDA, ROCR, LEVEL_ZERO, ORDINAL), "2,3")
NODES = {  # Test ID: (vendor, the agent's variables, the node's devices)
    "nvidia": ("nvidia", {CUDA: "2,3"}, ["2", "3"]),
    "nvidia_uuids": ("nvidia", {CUDA: "GPU-8f6d, MIG-2b1a,GPU-77c0"}, ["GPU-8f6d", "MIG-2b1a"]),
    "amd_rocr": ("amd", {ROCR: "2,3"}, ["2", "3"]),
    "amd_hip": ("amd", {HIP: "2,3"}, ["2", "3"]),
    "amd_both_layers": ("amd", {ROCR: "1,2,3", HIP: "0,2"}, ["1", "3"]),
    "intel": ("intel", {LEVEL_ZERO: "2,3"}, ["2", "3"]),
    "intel_tiles": ("intel", {LEVEL_ZERO: "1.0,1.1"}, ["1.0", "1.1"]),
    **{f"{vendor}_unrestricted": (vendor, {}, ["0", "1"]) for vendor in ("nvidia", "amd", "intel")},
    **{f"{vendor}_slurm": (vendor, SLURM_VARIABLES, ["2", "3"]) for vendor in ("nvidia", "amd", "intel")},
}


def list_visible_devices(vendor, text):
    """Model each vendor's runtime for the output of `env`."""
    variables = dict(line.partition("=")[::2] for line in text.splitlines())

    def split_list(name):
        return list(filter(None, variables[name].split(",")))

    if vendor == "nvidia":
        return split_list(CUDA) if CUDA in variables else MACHINE_DEVICES
    if vendor == "intel":  # An empty mask selects all devices, and an unknown index none.
        devices = split_list(LEVEL_ZERO) if variables.get(LEVEL_ZERO) else MACHINE_DEVICES
        return [device for device in devices if device.partition(".")[0] in MACHINE_DEVICES]
    devices = split_list(ROCR) if ROCR in variables else MACHINE_DEVICES
    name = next(filter(variables.get, (HIP, CUDA)), None)
    return [devices[int(i)] for i in split_list(name) if int(i) < len(devices)] if name else devices


def open_node(vendor, variables):
    """Give the agent `variables`, and the drivers of `vendor`."""
    prologue = f"""
import os, nodelease.gpus as gpus
os.environ.update({variables}, CUDA_DEVICE_ORDER="PCI_BUS_ID")
gpus._AMD_DRIVER_PATH = {"/" if vendor == "amd" else "/absent"!r}
gpus._NVIDIA_DRIVER_PATH = {"/" if vendor == "nvidia" else "/absent"!r}
"""
    return open_patched_site(prologue)


@pytest.mark.parametrize(("vendor", "variables", "devices"), NODES.values(), ids=NODES)
def test_tasks_and_ranks_see_only_their_own_gpus(vendor, variables, devices):
    async def run_tasks():
        async with open_node(vendor, variables) as site:
            pilot = await site.grant_to_pilot(1)
            script = "touch $NODELEASE_TASK_ID; until [ -e 1 -a -e 2 ]; do sleep 0.01; done; env"
            for task_id, gpu_count in ((1, 1), (2, 1), (3, 0)):
                pilot.launch(task_id, script, gpus=gpu_count)
            return [(await pilot.receive_outcome(task_id)).stdout.inline.decode() for task_id in (1, 2, 3)]

    async def run_command():
        async with open_node(vendor, variables) as site:
            await run_ranks(site, ("sh", "-c", "env > $NODELEASE_RANK"), ranks_per_node=2)
            return [(site.work_directory / rank).read_text() for rank in "01"]

    texts = asyncio.run(run_tasks()) + asyncio.run(run_command())
    shares = [[device] for device in devices]
    assert [list_visible_devices(vendor, text) for text in texts] == [*shares, [], *shares]
    assert all("CUDA_DEVICE_ORDER=PCI_BUS_ID" in text for text in texts)


STEPS = {  # Test ID: (the node, what the script sets, the devices of the step's two ranks)
    **{name: (name, "", [["2"], ["3"]]) for name in ("nvidia", "amd_rocr", "intel")},
    "nvidia_selection": ("nvidia", f"{CUDA}=3,2", [["3"], ["2"]]),
    "intel_selection": ("intel", f"{LEVEL_ZERO}=3", [["3"], ["3"]]),
    "rocr_selection": ("amd_rocr", f"{ROCR}=3,2", [["3"], ["2"]]),
    "hip_selection": ("amd_rocr", f"{HIP}=1", [["3"], ["3"]]),
    "two_layers": ("amd_rocr", f"{ROCR}=3,2 {HIP}=0,1", [["3"], ["2"]]),
}


@pytest.mark.parametrize(("node", "selection", "expected_shares"), STEPS.values(), ids=STEPS)
def test_ranks_of_a_step_share_the_gpus_of_its_caller(node, selection, expected_shares):
    async def run_step():
        async with open_node(vendor, variables) as site:
            step = f"{sys.executable} -m nodelease exec --ranks-per-node 2 -- sh -c 'env > $NODELEASE_RANK'"
            addresses = {0: f"127.0.0.1:{site.hello.description.launch_port}"}
            argv = ("sh", "-c", f"{selection} {step}")
            assert (await run_ranks(site, argv, is_once=True, peer_addresses=addresses)).exit_code == 0
            return [(site.work_directory / rank).read_text() for rank in "01"]

    vendor, variables, _ = NODES[node]
    assert [list_visible_devices(vendor, text) for text in asyncio.run(run_step())] == expected_shares


@pytest.mark.parametrize(("default", "expected_devices"), [("3", ["2", "3"]), ("2,3", ["3"])])
def test_remote_shell_passes_on_only_the_scripts_own_selection(default, expected_devices):
    """`default` is what the run has set on the caller's node, which may have other devices than this one."""

    async def run_remote_shell():
        async with open_node(*NODES["nvidia"][:2]) as site:
            shell = "bash -c '$NODELEASE_RSH --export-all node1 env > output; exit $?'"
            addresses = {0: f"127.0.0.1:{site.hello.description.launch_port}"}
            argv = ("sh", "-c", f"{CUDA}=3 NODELEASE_DEFAULT_{CUDA}={default} {shell}")
            assert (await run_ranks(site, argv, is_once=True, peer_addresses=addresses)).exit_code == 0
            return (site.work_directory / "output").read_text()

    assert list_visible_devices("nvidia", asyncio.run(run_remote_shell())) == expected_devices


@pytest.mark.parametrize(
    "variables",
    [*({CUDA: text} for text in ("", "2", "2,2", "2,-1,3", "NoDevFiles")), {ROCR: ""}, {LEVEL_ZERO: "1"}],
)
def test_agent_refuses_more_gpus_than_it_has(variables):
    with pytest.raises(InvalidInputError, match="gpus=2 exceeds"):
        select_gpu_devices(2, variables)
