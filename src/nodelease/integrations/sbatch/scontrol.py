"""`scontrol show hostnames [LIST]`, the one command of `scontrol` that a script gets."""

import os
import sys

from nodelease.integrations.sbatch.environment import abort_script
from nodelease.launch.layout import expand_node_list


def main() -> int:
    words = sys.argv[1:]
    entity = words[1].lower() if len(words) in (2, 3) and words[0].lower() == "show" else ""
    if not (entity.startswith("hostn") and "hostnames".startswith(entity)):
        message = f"scontrol: nodelease has only `show hostnames`, and not `{' '.join(words)}`"
        if {"show", "listpids", "ping", "--version"}.isdisjoint(map(str.lower, words)):
            return abort_script(message)
        print(message, file=sys.stderr)
        return 1
    node_list = words[2] if words[2:] else os.environ.get("SLURM_JOB_NODELIST", "")
    try:
        print(*expand_node_list(",".join(node_list.split())), sep="\n")
    except ValueError:
        print(f"scontrol: {node_list!r} is not a host list such as node[0001-0300]", file=sys.stderr)
        return 1
    return 0
