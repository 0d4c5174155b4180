"""Host lists such as `node[0001-0300]`."""

import re
from collections.abc import Iterable

from ClusterShell.NodeSet import RESOLVER_NOGROUP, NodeSet, NodeSetException
from ClusterShell.RangeSet import RangeSetException

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.resources import MAX_NODE_COUNT


def expand_host_list(parameter: str, host_list: str) -> list[str]:
    if re.search(r"\d{65}", host_list):
        raise InvalidInputError(f"{parameter}={host_list[:100]!r} has a number with more than 64 digits")
    # NodeSet stores every number of a range, so their sizes are checked first.
    ranges = re.findall(r"(\d+)-(\d+)", ",".join(re.findall(r"\[([^\[\]]*)", host_list)))
    if sum(abs(int(last) - int(first)) for first, last in ranges) > MAX_NODE_COUNT:
        raise InvalidInputError(f"{parameter}={host_list!r} does not name 1 to {MAX_NODE_COUNT} nodes")
    try:
        node_set = NodeSet(",".join(host_list.replace(", ", ",").split()), resolver=RESOLVER_NOGROUP)
    except (NodeSetException, RangeSetException) as error:
        raise InvalidInputError(
            f"{parameter}={host_list!r} is not a host list such as node[0001-0300]: {error}"
        ) from None
    if not 1 <= len(node_set) <= MAX_NODE_COUNT:
        raise InvalidInputError(f"{parameter}={host_list!r} does not name 1 to {MAX_NODE_COUNT} nodes")
    return [validate_name(parameter, name) for name in node_set]


def format_host_list(names: Iterable[str]) -> str:
    return str(NodeSet.fromlist(names, resolver=RESOLVER_NOGROUP))
