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
    assert read_trace(path) == Trace(EXPECTED_JOBS, node_count=4, processor_count=64)


def test_unknown_values_and_partial_executions(tmp_path, format_jobs):
    path = tmp_path / "trace"
    path.write_text(
        "1 0 0 50 -1 -1 -1 8 -1 -1 5 -1 -1 -1 -1 -1 -1 -1\n"
        + format_jobs([(5, -1, 4, 10), (5, 10, -1, 10)])
        + format_jobs([(0, 20, 8, 60)], status=2)
    )
    assert read_trace(path) == Trace(
        [TraceJob(0, 50, None, 8)], {"no run time": 1, "no processors": 1, "a partial execution": 1}
    )


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        (b"; MaxNodes: 4\n", "has no job"),
        (b"\n1 2 3\n", "line 2: expected 18 numbers"),
        (b"1 0 0 nan" + b" 1" * 14, "line 1: field 4='nan' is not a number"),
        (gzip.compress(b"1 " * 1000)[:-10], "ended before"),
        (b"1 0" + b" 1" * 16 + b"\n2 1641021254" + b" 1" * 16, "span 1641021254 s"),
        (b"; MaxNodes: 4,360", "line 1: MaxNodes='4,360' is not a positive integer"),
        (b"; MaxProcs: 4 360", "line 1: MaxProcs='4 360' is not a positive integer"),
        (b"; MaxNodes: 4k", "line 1: MaxNodes='4k' is not a positive integer"),
        (b"; MaxNodes: 4\n; MaxNodes: 8", "line 2: MaxNodes=8 conflicts with an earlier MaxNodes=4"),
        (b"1 1.64E+09 0 5" + b" 1" * 14, "field 2='1.64E.09' is not a number without"),
        (b"1 0 0 -50" + b" 1" * 14, "field 4='-50' is not a number without"),
        (b"1 0 0 5 1.024" + b" 1" * 13, "field 5='1.024' is not an integer"),
        (b"1 0 0 5 1.000" + b" 1" * 13, "field 5='1.000' is not an integer"),
        (b"1 0 0 3.600" + b" 1" * 14, "line 1: field 4='3.600' may have a thousands separator"),
    ],
    ids=[
        *("no_jobs", "short_line", "not_a_number", "truncated_gzip", "mixed_time_origins"),
        *("header_comma", "header_space", "header_suffix", "header_conflict", "exponent", "negative"),
        *("grouped_processors", "grouped_thousand", "grouped_time"),
    ],
)
def test_invalid_trace_names_the_cause(tmp_path, content, expected_message):
    path = tmp_path / "trace"
    path.write_bytes(content)
    with pytest.raises(InvalidInputError, match=expected_message):
        read_trace(path)


def test_times_in_milliseconds_are_read_as_decimals(tmp_path, format_jobs):
    path = tmp_path / "trace"
    path.write_text(format_jobs([("0.000", "3.600", "8.0", "1200.000")]))
    assert read_trace(path).jobs == [TraceJob(0, 3.6, 1200, 8)]


def test_summary_has_the_load_after_each_change():
    # 10 nodes of 4 cores for 1000 s. One job exceeds its requested time, and one the cluster.
    jobs = [TraceJob(0, 1000, 1000, 5), TraceJob(0, 400, 200, 10), TraceJob(0, 100, None, 60)]
    trace = Trace(jobs, node_count=10, processor_count=40)
    summary = create_scenario(trace, Parameters(headroom_node_count=0)).summary
    loads = (summary.trace_load, summary.load_after_time_limits, summary.load_after_node_rounding)
    assert (*loads, summary.load_after_clipping, summary.batch_load) == (0.375, 0.325, 0.41, 0.36, 0.36)
    assert (summary.partial_node_job_count, summary.unlimited_job_count) == (2, 1)


def test_header_converts_cores_to_nodes():
    scenario = create_scenario(
        Trace(EXPECTED_JOBS, node_count=4, processor_count=64), Parameters(headroom_node_count=0)
    )
    assert scenario.node_count == 4
    assert [(job.node_count, job.run_time_s) for job in scenario.jobs] == [(2, 100), (2, 400)]
    assert scenario.summary.timed_out_job_count == 1


def test_job_above_the_cluster_size_is_clipped_and_counted():
    scenario = create_scenario(Trace(EXPECTED_JOBS), Parameters(node_count=20, headroom_node_count=0))
    assert [job.node_count for job in scenario.jobs] == [20, 17]
    assert scenario.summary.clipped_job_count == 1


@pytest.mark.parametrize(
    ("trace", "parameters", "expected_option"),
    [
        (Trace(EXPECTED_JOBS), Parameters(), "--nodes"),
        (Trace(EXPECTED_JOBS), Parameters(node_count=4), "--cores-per-node"),
        (Trace(EXPECTED_JOBS, processor_count=64), Parameters(), "--cores-per-node"),
        (Trace(EXPECTED_JOBS, node_count=64, processor_count=4), Parameters(), "--cores-per-node"),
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
