import random

import pytest

from nodelease.launch.layout import expand_node_list
from nodelease.protocol.host_lists import format_ordered_host_list, get_sort_key
from nodelease.protocol.packed_lists import pack_host_list, unpack_host_list

PATTERNS = {
    "padded": lambda index: f"node{index:06}",
    "unpadded": lambda index: f"n{index}",
    "racks": lambda index: f"x{index // 64}c{index // 8 % 8}n{index % 8}.example.org",
}


@pytest.mark.parametrize("node_count", [1, 300, 10_000])
@pytest.mark.parametrize("format_name", PATTERNS.values(), ids=PATTERNS)
def test_a_packed_list_has_the_same_nodes_in_order_and_is_short(format_name, node_count):
    names = sorted(map(format_name, random.Random(1).sample(range(100_000), node_count)), key=get_sort_key)
    packed_list = pack_host_list(host_list := format_ordered_host_list(names))
    assert expand_node_list(unpack_host_list(packed_list)) == names
    assert len(packed_list) <= max(4096, len(host_list) / 2)
