"""A cluster inside one Slurm job, and the bridge to a Slurm site.

Only `allocation.SlurmAllocation` and `commands.SlurmSystem` call Slurm.
"""
