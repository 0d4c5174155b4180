# `slurm exec` undercounts GPUs

**Found by.** A lead from a test of the Slurm integration.

**Symptom.** With `--gpus=4` on two nodes, the agents had 1 and 2 GPUs. With `--ntasks-per-gpu`, `srun` did not start.

**Cause.** The agents' step inherited the job's GPU options, and Slurm gave a step with one task for each node only a
part of the GPUs.

**Fix.** `srun` runs without those variables, once for each number of GPUs that the job has on a node, with that
`--gres`. Removing the variables alone, `--gpus` and `--gpu-bind=none` did not change the counts on Slurm 22.05.

**Tests.** `test_agents_have_every_gpu_of_the_job` and `test_nodes_with_unequal_gpu_counts_have_all_of_them` in
`tests/slurm/check_exec.py`.
