"""Host lists such as `node[0001-0300]`."""

import itertools
import operator
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator

from ClusterShell.NodeSet import RESOLVER_NOGROUP, NodeSet, NodeSetException
from ClusterShell.RangeSet import RangeSetException

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.identifiers import validate_name
from nodelease.protocol.resources import MAX_NODE_COUNT

_RANGE_PATTERN = re.compile(r" *([0-9]{1,64})(?:-([0-9]{1,64})(?:/[0-9]{1,64})?)? *")
_NUMBER_PATTERN = re.compile(r"([0-9]+)")
_DIGITS_TO_ZERO = str.maketrans("123456789", "0" * 9)
_LINE_PATTERN = re.compile(
    r"^(.*[^0-9\n]|)([0-9]+)(.*)$|^(.+)$", re.MULTILINE
)  # With its last number, if any.
_LAST_NUMBER_PATTERN = re.compile(r"(.*?)([0-9]+)([^0-9]*)")


def expand_host_list(parameter: str, host_list: str) -> list[str]:
    # NodeSet stores every number of a range, so their sizes are checked first.
    number_count = 0
    for item in (item for group in re.findall(r"\[([^\]]*)", host_list) for item in group.split(",")):
        if (match := _RANGE_PATTERN.fullmatch(item)) is None:
            raise InvalidInputError(
                f"{parameter}={host_list!r} is not a host list such as node[0001-0300]: bad range {item!r}"
            )
        number_count += abs(int(match[2] or match[1]) - int(match[1]))
    if number_count > MAX_NODE_COUNT:
        raise InvalidInputError(f"{parameter}={host_list!r} does not name 1 to {MAX_NODE_COUNT} nodes")
    if re.search(r"\d{65}", host_list):
        raise InvalidInputError(f"{parameter}={host_list[:100]!r} has a number with more than 64 digits")
    try:
        node_set = NodeSet(",".join(host_list.replace(", ", ",").split()), resolver=RESOLVER_NOGROUP)
    except (NodeSetException, RangeSetException, AssertionError) as error:  # The last: a huge range.
        raise InvalidInputError(
            f"{parameter}={host_list!r} is not a host list such as node[0001-0300]: {error}"
        ) from None
    if not 1 <= len(node_set) <= MAX_NODE_COUNT:
        raise InvalidInputError(f"{parameter}={host_list!r} does not name 1 to {MAX_NODE_COUNT} nodes")
    return [validate_name(parameter, name) for name in node_set]


def get_sort_key(name: str) -> list[tuple[int, str]]:
    """Order names as a host list does: `node9` precedes `node10`."""
    return [(len(part) if part.isdigit() else 0, part) for part in _NUMBER_PATTERN.split(name)]


def sort_names(names: Iterable[str]) -> list[str]:
    """Return them in the order of `get_sort_key`, which is the plain one if only their digits differ."""
    names = sorted(names)
    shapes = set("\n".join(names).translate(_DIGITS_TO_ZERO).split("\n"))
    return names if len(shapes) == 1 else sorted(names, key=get_sort_key)


def format_host_list(names: Iterable[str]) -> str:
    """NodeSet parses each pattern slowly, so it gets one for all names that differ in their last number."""
    patterns, numbers = [], defaultdict(list)
    for name in names:
        if match := _LAST_NUMBER_PATTERN.fullmatch(name):
            numbers[match[1], match[3]].append(match[2])
        else:
            patterns.append(name)
    patterns += (f"{prefix}[{','.join(group)}]{suffix}" for (prefix, suffix), group in numbers.items())
    return str(NodeSet.fromlist(patterns, resolver=RESOLVER_NOGROUP))


def format_ordered_host_list(sorted_names: Iterable[str]) -> str:
    """Fold only adjacent names, from their last number to their first, so that the order stays."""
    patterns = []
    rows = _LINE_PATTERN.findall("\n".join(sorted_names))
    for (prefix, suffix, plain_name), group in itertools.groupby(rows, operator.itemgetter(0, 2, 3)):
        numbers = [row[1] for row in group]
        last_part = numbers[0] if len(numbers) == 1 else f"[{_format_ranges(numbers)}]"
        patterns.append([plain_name] if plain_name else [*_NUMBER_PATTERN.split(prefix), last_part, suffix])
    for index in reversed(range(1, max(map(len, patterns), default=0), 2)):
        patterns = list(_fold_number(patterns, index))
    return ",".join(map("".join, patterns))


def _fold_number(patterns: list[list[str]], index: int) -> Iterator[list[str]]:
    """Merge the adjacent patterns that differ only in the number at `index`."""
    for _, group in itertools.groupby(patterns, lambda parts: parts[:index] + parts[index + 1 :]):
        first, *others = group
        if others:
            first[index] = f"[{_format_ranges(parts[index] for parts in (first, *others))}]"
        yield first


def _format_ranges(numbers: Iterable[str]) -> str:
    """`RangeSet` would take 60 ms for 10,000 numbers, in the step that commits their handoff."""
    ranges: list[list[str]] = []
    successor = None
    for number in numbers:
        if number == successor:
            ranges[-1][1:] = [number]
        else:
            ranges.append([number])
        successor = str(int(number) + 1).zfill(len(number))
    return ",".join(map("-".join, ranges))
