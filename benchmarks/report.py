"""Prints each pooled latency figure beside its target, the floor and stock Slurm's figure."""

import argparse
import math
import statistics
from pathlib import Path

from figures import MIN_P99_SAMPLE_COUNT, Samples, read_samples
from rich.console import Console
from rich.table import Table

from nodelease.verify.metrics import compute_percentile

TARGETS_S = {  # Of the p99, or of the maximum of fewer than `MIN_P99_SAMPLE_COUNT` samples.
    "start latency": 0.5,
    "frozen-pilots": 1.0,
    "floods": 1.0,
    "silent-nodes": 2.0,
    "node-death": 2.0,
    "silent-scheduler": 5.0,
    "scheduler-death": 5.0,
    "silent-store": 5.0,
    "store-death": 5.0,
    "pilot-death": 1.0,
    "service-host-death": 1.0,
    "refusal": 0.05,
    "regrowth": 1.0,
    "through the bridge": 2.5,
}
# They hand over the floor's nodes.
STORM_FIGURES = {*TARGETS_S, "no-fault", "concurrent"} - {"refusal", "regrowth", "through the bridge"}
MAX_FLOOR_RATIO = 2.0
HEAVY_FLOOR_RATIO, HEAVY_MARGIN_S = 1.2, 0.1
# By figure: Slurm's figures for the same work, and the target for the best of their medians over its median.
SLURM_COMPARISONS = {
    "start latency": (("Slurm, multi-node pilots", "Slurm, single-node pilots"), 15.0),
    "heavy storm": (("Slurm, heavy storm",), 2.0),
}


def compute_tail(values_s: list[float]) -> float:
    return compute_percentile(values_s, 0.99) if len(values_s) >= MIN_P99_SAMPLE_COUNT else max(values_s)


def compute_slurm_latency(samples: Samples, figure: str) -> float:
    """Return Slurm's best median for the work of `figure`, or NaN."""
    names = samples.keys() & SLURM_COMPARISONS[figure][0]
    return min((compute_percentile(samples[name], 0.5) for name in names), default=math.nan)


def format_verdict(is_met: bool) -> str:
    return "met" if is_met else "MISSED"


def format_ratio(ratio: float) -> str:
    return "" if math.isnan(ratio) else f"{ratio:.1f}x"


def print_ratio(description: str, ratio: float, is_met: bool) -> None:
    print(
        f"{description}: {'not measured' if math.isnan(ratio) else f'{ratio:.2f}, {format_verdict(is_met)}'}"
    )


def print_report(samples: Samples) -> None:
    slurm_s = compute_slurm_latency(samples, "start latency")
    floor_s = statistics.median(samples.get("floor", [math.nan]))
    table = Table("Figure, in seconds", "Count", "p50", "p99", "Max", "Target", box=None)
    table.add_column("p50 / floor")
    table.add_column("Slurm / p50")
    for name, values_s in samples.items():
        p50_s, tail_s = compute_percentile(values_s, 0.5), compute_tail(values_s)
        p99 = f"{tail_s:.3f}" if len(values_s) >= MIN_P99_SAMPLE_COUNT else ""
        target = (
            f"{TARGETS_S[name]:g} {format_verdict(tail_s <= TARGETS_S[name])}" if name in TARGETS_S else ""
        )
        ratios = (p50_s / floor_s, slurm_s / p50_s) if name in STORM_FIGURES else ()
        cells = (str(len(values_s)), f"{p50_s:.3f}", p99, f"{max(values_s):.3f}", target)
        table.add_row(name, *cells, *map(format_ratio, ratios))
    Console(width=120).print(table)
    if "start latency" in samples:
        ratio = compute_tail(samples["start latency"]) / floor_s
        description = f"start latency, tail / floor ({floor_s:.3f} s) <= {MAX_FLOOR_RATIO:g}"
        print_ratio(description, ratio, ratio <= MAX_FLOOR_RATIO)
    if "heavy storm" in samples:
        heavy_floor_s = compute_tail(samples.get("heavy floor", [math.nan]))
        ratio = compute_tail(samples["heavy storm"]) / (HEAVY_FLOOR_RATIO * heavy_floor_s + HEAVY_MARGIN_S)
        limit = f"{HEAVY_FLOOR_RATIO:g} x floor ({heavy_floor_s:.3f} s) + {HEAVY_MARGIN_S:g} s"
        print_ratio(f"heavy storm, tail / ({limit}) <= 1", ratio, ratio <= 1)
    for name, (_, min_ratio) in SLURM_COMPARISONS.items():
        if name in samples:
            slurm_s = compute_slurm_latency(samples, name)
            ratio = slurm_s / compute_percentile(samples[name], 0.5)
            print_ratio(f"{name}, Slurm ({slurm_s:.2f} s) / p50 >= {min_ratio:g}", ratio, ratio >= min_ratio)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", type=Path, help="the file that the benchmarks got as --samples")
    options = parser.parse_args()
    try:
        print_report(read_samples(options.samples))
    except (OSError, ValueError) as error:
        parser.error(f"cannot read the results: {error}")
