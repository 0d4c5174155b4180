"""An agent's `job_state_command`: prints "running" or "ending" for the job in which it is called."""

import sys

from nodelease.integrations.slurm.allocation import SlurmAllocation
from nodelease.protocol.errors import NodeleaseError

if __name__ == "__main__":
    try:
        print("ending" if SlurmAllocation().is_ending() else "running")
    except NodeleaseError as error:
        sys.exit(f"error: {error}")
