"""Run by a beamline when a scan ends: analyses it on urgent nodes, and prints the output of each node.

python examples/beamline_trigger.py scan-0042 --nodes 2 -- sh -c 'echo $SCAN part $NODELEASE_RANK'

Its ids follow from the scan's name, so a trigger that fires twice, or is restarted, starts one analysis.
"""

import argparse
import re
import sys
import time

from nodelease import Client, NodeleaseError
from nodelease.protocol.resources import UrgentRequest


def request_nodes(client: Client, options: argparse.Namespace) -> UrgentRequest:
    refusal_count = try_count = 0
    while True:
        request = client.request_urgent(
            options.command,
            id=f"{options.scan}.retry{refusal_count}" if refusal_count else options.scan,
            nodes=options.nodes,
            ranks_per_node=options.ranks_per_node,
            deadline_s=options.deadline,
            grace_s=0,
            walltime_s="10m",
            restarts=1,  # A lost node is replaced, and the command starts again.
            environment={"SCAN": options.scan},
        )
        if request.status == "granted":
            return request
        # A refusal is final, so the next try needs a new id. "unavailable" may hide a grant: the id stays.
        refusal_count += request.status == "refused"
        if request.status == "refused" and request.is_replay:  # The answer to an earlier call is no try.
            continue
        print(f"{request.id} is {request.status}: {request.reason}", file=sys.stderr)
        try_count += 1
        if try_count == options.tries:
            return request
        time.sleep(options.retry_delay)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scan", help="the name of the scan")
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--ranks-per-node", type=int, default=1)
    parser.add_argument("--deadline", default="60s", help="of each try, for the start of the analysis")
    parser.add_argument("--tries", type=int, choices=range(1, 101), default=3, metavar="1-100")
    parser.add_argument("--retry-delay", type=float, default=2.0, help="seconds")
    parser.add_argument("command", nargs="+", help="the program of each rank")
    options = parser.parse_args()
    if re.search(r"\.retry\d+$", options.scan):
        parser.error(f"scan={options.scan!r} ends like the id of another scan's retry; rename it")
    with Client() as client:
        request = request_nodes(client, options)
        if request.status != "granted":  # Known in time to use another facility.
            return 3 if request.status == "refused" else 4
        request = client.wait_for_urgent(request.id)
        for node_index in range(options.nodes):
            offset = 0
            while chunk := client.read_urgent_logs(request.id, rank=node_index, offset=offset):
                offset += sys.stdout.buffer.write(chunk)
    if request.state != "succeeded":
        print(f"{request.id} is {request.state}: {request.reason}", file=sys.stderr)
    return 0 if request.state == "succeeded" else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except NodeleaseError as error:  # Such as an invalid scan name, or a token without the role `urgent`.
        print(error, file=sys.stderr)
        sys.exit(error.exit_code)
