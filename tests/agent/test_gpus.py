"""An agent hands out only the GPUs to which it is restricted."""

import asyncio

import pytest

from nodelease.agent.gpus import select_gpu_devices
from nodelease.protocol.errors import InvalidInputError
from tests.agent.harness import open_site


@pytest.mark.parametrize(
    ("text", "expected_devices"),
    [("2,3", {"2", "3"}), ("GPU-8f6d, MIG-2b1a,GPU-77c0", {"GPU-8f6d", "MIG-2b1a"})],
)
def test_tasks_get_the_devices_of_the_agent(monkeypatch, text, expected_devices):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", text)
    monkeypatch.setenv("CUDA_DEVICE_ORDER", "PCI_BUS_ID")

    async def run_test():
        async with open_site() as site:
            await site.start_daemon()
            pilot = await site.grant_to_pilot(1)
            script = "touch $NODELEASE_TASK_ID; until [ -e 1 -a -e 2 ]; do sleep 0.01; done; "
            for task_id, gpu_count in ((1, 1), (2, 1), (3, 0)):
                pilot.launch(
                    task_id, script + "echo $CUDA_DEVICE_ORDER=$CUDA_VISIBLE_DEVICES", gpus=gpu_count
                )
            return {(await pilot.receive_outcome(task_id)).stdout.inline.decode() for task_id in (1, 2, 3)}

    assert asyncio.run(run_test()) == {f"PCI_BUS_ID={device}\n" for device in (*expected_devices, "")}


@pytest.mark.parametrize("text", ["", "2", "2,2", "2,-1,3", "NoDevFiles"])
def test_agent_refuses_more_gpus_than_it_has(text):
    with pytest.raises(InvalidInputError, match="gpus=2 exceeds"):
        select_gpu_devices(2, {"CUDA_VISIBLE_DEVICES": text})
