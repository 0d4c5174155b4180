import msgspec
import pytest

from nodelease import TaskSpec
from nodelease.pilot.queue.blocks import NewEntry, pack_block
from nodelease.pilot.queue.entries import SubmissionContext
from nodelease.pilot.queue.pages import decompress_page


@pytest.mark.xfail(strict=True, raises=msgspec.ValidationError, reason="`Shape` has a fifth field")
def test_service_host_of_the_previous_release_decodes_the_lanes_of_a_plain_task():
    spec = TaskSpec(command=("true",))
    entry = NewEntry(spec, msgspec.Raw(msgspec.msgpack.encode(spec)), SubmissionContext("/", {}))
    previous_lane_type = tuple[tuple[int, int, int, int | None], list, list[int]]
    [lane] = msgspec.msgpack.decode(decompress_page(pack_block([entry]).lanes), type=list[previous_lane_type])
    assert lane[0] == (1, 0, 0, None)
