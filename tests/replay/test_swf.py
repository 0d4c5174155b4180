import gzip

import pytest

from nodelease.protocol.errors import InvalidInputError
from nodelease.simulation.replay.scenario import Parameters, create_scenario
from nodelease.simulation.replay.swf import Trace, TraceJob, read_trace

JOBS = [(1_641_021_254, 100, 32, 200), (1_641_021_300, 500, 17, 400)]
EXPECTED_JOBS = [TraceJob(0, 100, 200, 32), TraceJob(46, 500, 400, 17)]
ENCODINGS = {
    "plain": str.encode,
    "gzip": lambda text: gzip.compress(text.encode()),
    "windows": lambda text: text.replace("\n", "\r\n\r\n").encode("utf-8-sig"),
    "tabs": lambda text: text.replace(" ", " \t").encode(),
    "latin1_comment": lambda text: f"; Site: Zürich\n{text}".encode("latin-1"),
    "unsorted": lambda text: "\n".join(reversed(text.splitlines())).encode(),
}


@pytest.mark.parametrize("encode", ENCODINGS.values(), ids=ENCODINGS)
def test_saved_forms_give_the_same_jobs(tmp_path, format_jobs, encode):
    path = tmp_path / "trace"
    path.write_bytes(encode("; MaxNodes: 4 (2 partitions)\n;maxprocs:64\n" + format_jobs(JOBS, status=0)))
    assert read_trace(path) == Trace(EXPECTED_JOBS, 0, 4, 64)


def test_unknown_values_and_partial_executions(tmp_path, format_jobs):
    path = tmp_path / "trace"
    path.write_text(
        "1 0 0 50 -1 -1 -1 8 -1 -1 5 -1 -1 -1 -1 -1 -1 -1\n"
        + format_jobs([(5, -1, 4, 10), (5, 10, -1, 10)])
        + format_jobs([(0, 20, 8, 60)], status=2)
    )
    assert read_trace(path) == Trace([TraceJob(0, 50, 50, 8)], skipped_line_count=3)


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (b"; MaxNodes: 4\n", "has no job"),
        (b"\n1 2 3\n", "line 2: expected 18 numbers"),
        (b"1 0 0 nan" + b" 1" * 14, "line 1: field 4='nan' is not a number"),
        (gzip.compress(b"1 " * 1000)[:-10], "ended before"),
        (b"1 0" + b" 1" * 16 + b"\n2 1641021254" + b" 1" * 16, "span 1641021254 s"),
    ],
    ids=["no_jobs", "short_line", "not_a_number", "truncated_gzip", "mixed_time_origins"],
)
def test_invalid_trace_names_the_cause(tmp_path, content, expected_message):
    path = tmp_path / "trace"
    path.write_bytes(content)
    with pytest.raises(InvalidInputError, match=expected_message):
        read_trace(path)


def test_header_converts_cores_to_nodes():
    scenario = create_scenario(Trace(EXPECTED_JOBS, 0, 4, 64), Parameters())
    assert scenario.node_count == 4
    assert [(job.node_count, job.run_time_s) for job in scenario.jobs] == [(2, 100), (2, 400)]
    assert scenario.summary.timed_out_job_count == 1


def test_job_above_the_cluster_size_is_clipped_and_counted():
    scenario = create_scenario(Trace(EXPECTED_JOBS), Parameters(node_count=20))
    assert [job.node_count for job in scenario.jobs] == [20, 17]
    assert scenario.summary.clipped_job_count == 1


@pytest.mark.parametrize(
    ("trace", "parameters", "expected_option"),
    [
        (Trace(EXPECTED_JOBS), Parameters(), "--nodes"),
        (Trace(EXPECTED_JOBS), Parameters(node_count=4), "--cores-per-node"),
        (Trace(EXPECTED_JOBS, processor_count=64), Parameters(), "--cores-per-node"),
    ],
)
def test_ambiguous_size_names_the_option(trace, parameters, expected_option):
    with pytest.raises(InvalidInputError, match=f"set {expected_option}"):
        create_scenario(trace, parameters)


@pytest.mark.parametrize(("job_size", "expected_group_size"), [(128, 16), (12, 4), (1, 1)])
def test_default_group_size_keeps_job_sizes(job_size, expected_group_size):
    scenario = create_scenario(Trace([TraceJob(0, 10, 10, job_size)]), Parameters(node_count=4000))
    assert scenario.summary.group_size == expected_group_size
    assert scenario.jobs[0].node_count * expected_group_size == job_size
