"""The samples of a benchmark: their summary, and the file in which report.py pools them.

Each line of that file is a JSON object that maps the names of figures to lists of seconds.
"""

import json
from pathlib import Path

from nodelease.verify.metrics import compute_percentile

MIN_P99_SAMPLE_COUNT = 300

Samples = dict[str, list[float]]


def format_distribution(values_s: list[float]) -> str:
    p99 = f"p99 {compute_percentile(values_s, 0.99):.3f} s, " if len(values_s) >= MIN_P99_SAMPLE_COUNT else ""
    return f"p50 {compute_percentile(values_s, 0.5):.3f} s, {p99}max {max(values_s):.3f} s of {len(values_s)}"


def publish_samples(samples: Samples, path: Path | None) -> None:
    for name, values_s in samples.items():
        print(f"{name}: {format_distribution(values_s)}", flush=True)
    if path is not None:
        with path.open("a") as file:
            print(json.dumps(samples), file=file)


def read_samples(path: Path) -> Samples:
    samples: Samples = {}
    for line in path.read_text().splitlines():
        for name, values_s in json.loads(line).items():
            samples.setdefault(name, []).extend(values_s)
    return samples
