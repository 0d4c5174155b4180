"""Run by a beamline when a scan ends: analyses it on urgent nodes, and prints the output of each rank.

python examples/beamline_trigger.py scan-0042 --nodes 2 -- sh -c 'echo $SCAN part $NODELEASE_RANK'
"""

import argparse
import sys

from nodelease import Client, NodeleaseError


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scan", help="the name of the scan")
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--deadline", default="60s", help="for the start of the analysis")
    parser.add_argument("command", nargs="+", help="runs once on each node")
    options = parser.parse_args()
    with Client() as client:
        request = client.request_urgent(
            options.command,
            id=options.scan,  # A trigger that fires twice starts one analysis.
            nodes=options.nodes,
            deadline_s=options.deadline,
            grace_s="1s",
            walltime_s="10m",
            environment={"SCAN": options.scan},
        )
        if request.status != "granted":  # Known by the deadline, in time to use another facility.
            print(f"{options.scan} is {request.status}: {request.reason}", file=sys.stderr)
            return 3
        request = client.wait_for_urgent(request.id)
        for rank in range(options.nodes):
            offset = 0
            while chunk := client.read_urgent_logs(request.id, rank=rank, offset=offset):
                offset += sys.stdout.buffer.write(chunk)
    return 0 if all(rank.exit_code == 0 for rank in request.ranks) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except NodeleaseError as error:  # Such as an invalid scan name, or a token without the role `urgent`.
        print(error, file=sys.stderr)
        sys.exit(error.exit_code)
