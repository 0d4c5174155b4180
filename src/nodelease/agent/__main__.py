"""The process that `nodelease agent run` becomes, so that the command line's modules are not resident.

Usage: python -m nodelease.agent SITE_CONFIG OPTIONS_JSON
"""

import sys
from pathlib import Path

import msgspec

from nodelease.agent.main import AgentOptions, run_agent
from nodelease.config import load_site_config
from nodelease.protocol.errors import NodeleaseError

if __name__ == "__main__":
    try:
        options = msgspec.json.decode(sys.argv[2], type=AgentOptions, dec_hook=lambda _, text: Path(text))
        sys.exit(run_agent(load_site_config(Path(sys.argv[1])), options))
    except NodeleaseError as error:
        print(f"nodelease: {error}", file=sys.stderr)
        sys.exit(error.exit_code)
