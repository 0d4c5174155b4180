"""Plots the figures that `scale.py --output` has collected against the node count."""

import argparse
import json
from operator import itemgetter
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

TARGET_NODE_COUNT = 10_000


def create_figure(runs: list[dict[str, Any]]) -> Figure:
    node_counts = [run["node_count"] for run in runs]
    panels = (  # (title, target, series)
        (
            "Leader's CPU in steady state, % of a core",
            30,
            {"": [100 * r["steady_core_fraction"] for r in runs]},
        ),
        ("Leader's memory, MiB", 1e9 / 2**20, {"": [r["resident_mib"] for r in runs]}),
        (
            "Start latency of a request, s",
            0.5,
            {name: [r["start_latency_s"][name] for r in runs] for name in ("p50", "p99", "max")},
        ),
    )
    figure = Figure(figsize=(12, 3.8), layout="constrained")
    figure.suptitle(f"Model agents, {runs[0]['pilot_count']} pilots, all slots busy")
    for axes, (title, target, series) in zip(figure.subplots(1, len(panels)), panels, strict=True):
        for name, values in series.items():
            axes.plot(node_counts, values, marker="o", label=name)
        axes.plot(TARGET_NODE_COUNT, target, "kv", label="target, p99" if len(series) > 1 else "target")
        axes.set(title=title, xlabel="Nodes", xlim=(0, None), ylim=(0, None))
        axes.set_xticks(node_counts, [f"{count:,}" for count in node_counts])
        axes.grid(alpha=0.3)
        axes.legend(loc="upper left")
    return figure


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("figures", type=Path, help="one JSON line for each run")
    parser.add_argument("image", type=Path, help="the file to write")
    options = parser.parse_args()
    lines = options.figures.read_text().splitlines()
    create_figure(sorted(map(json.loads, lines), key=itemgetter("node_count"))).savefig(
        options.image, dpi=100
    )
