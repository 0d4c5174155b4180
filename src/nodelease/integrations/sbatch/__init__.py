"""Runs a Slurm batch script without Slurm: its variables and files, `srun` and `scontrol`."""
