"""A cluster inside one Slurm job, and the bridge to a Slurm site.

Only `allocation.SlurmAllocation`, `commands.SlurmSystem` and `node_types` call Slurm.
"""
