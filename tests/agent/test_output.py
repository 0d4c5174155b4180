from pathlib import Path

from nodelease.agent.containment import output
from nodelease.agent.containment.output import OutputCapture, OutputDirectory


def test_stream_is_truncated_at_its_limit_with_a_notice(monkeypatch, tmp_path):
    monkeypatch.setattr(output, "MAX_STREAM_BYTES", 10_000)
    capture = OutputCapture(OutputDirectory(str(tmp_path), None), "1.1.stdout")
    for _ in range(5):
        capture.append(b"x" * 5000)
    data, notice = Path(capture.finish().path).read_bytes().splitlines()
    assert data == b"x" * 10_000
    assert b"truncated at MAX_STREAM_BYTES=10000" in notice
