"""A cluster inside one Slurm job. Only `allocation.SlurmAllocation` calls Slurm."""
