# The variables that select GPUs

## Problem

Only `CUDA_VISIBLE_DEVICES` was narrowed. On an agent with `ZE_AFFINITY_MASK=2,3`, two tasks with one GPU each and a task with
none all got `2,3`. The same held for `HIP_VISIBLE_DEVICES`, and a task without a GPU saw every AMD device.

## What the runtimes do

We had no GPU. The rules come from the sources of Intel's compute runtime, ROCr and HIP, and the tests model them.

| Variable | Its indices refer to | Empty means |
| --- | --- | --- |
| `CUDA_VISIBLE_DEVICES` under CUDA | The machine's devices | None |
| `ROCR_VISIBLE_DEVICES` | The machine's devices | None |
| `HIP_VISIBLE_DEVICES`, or else `CUDA_VISIBLE_DEVICES`, under HIP; `GPU_DEVICE_ORDINAL` under OpenCL | Those that ROCr has left | No filter, in the code that we read |
| `ZE_AFFINITY_MASK` | The machine's devices, or with `DEVICE.TILE` their tiles | All. An unknown index is ignored |

## Options

| Option | Why not |
| --- | --- |
| The same list in every variable | On AMD the filters apply twice: `1` in both leaves no device |
| Narrow only the variables that the agent has | An agent on a dedicated node has none |
| Leave ROCr's list, and narrow the layer above | It needs no vendor, but a program that uses ROCr directly sees all devices |
| Tell the vendor by the agent's variables | Slurm can set them all, on any vendor |
| An option that names the vendor | The default would stay wrong |
| One variable identifies the devices, and the driver tells whether it is ROCr's (chosen) | A node has one vendor |

NVIDIA and Intel need no distinction, because each ignores the other's variable. So an index goes into both.

## Steps

A script may select devices before it starts a step. The step's ranks share that selection, and the other variables keep the
node's whole list, so that an index means what it meant in the script. If the script has set both of AMD's layers, only the
upper one is divided. Dividing both would leave the second rank without a device.
