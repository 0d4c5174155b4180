"""Plots of a report. Only this module needs matplotlib."""

from pathlib import Path

from matplotlib.figure import Figure

from nodelease.simulation.replay.results import (
    HOUR_S,
    INTERVAL_COUNT,
    POLICY_TITLES,
    USAGE_TITLES,
    Report,
)
from nodelease.simulation.replay.scenario import DAY_S

_USAGE_COLORS = ("#9db4c8", "#d55e00", "#0072b2", "#009e73")
_POLICY_COLORS = ("#777777", "#0072b2", "#009e73")


def save_plots(report: Report, output_directory: Path) -> None:
    _draw_comparison(report).savefig(output_directory / "comparison.png", dpi=100)
    _draw_utilization(report).savefig(output_directory / "utilization.png", dpi=100)


def _draw_comparison(report: Report) -> Figure:
    figure = Figure(figsize=(11, 7), layout="constrained")
    (usage_axes, wait_axes), (waste_axes, refusal_axes) = figure.subplots(2, 2)
    results = report.policies
    titles = [POLICY_TITLES[result.policy] for result in results]
    totals = [0.0] * len(results)
    for (usage, title), color in zip(USAGE_TITLES.items(), _USAGE_COLORS, strict=True):
        values = [100 * result.usage[usage] for result in results]
        bars = usage_axes.bar(titles, values, bottom=totals, color=color, label=title)
        totals = [total + value for total, value in zip(totals, values, strict=True)]
    usage_axes.bar_label(bars, [f"{total:.1f}%" for total in totals])
    usage_axes.set(title="Utilization", ylabel="% of node-hours", ylim=(0, 105))
    usage_axes.legend(loc="lower center", ncols=2)

    for result, title, color in zip(results, titles, _POLICY_COLORS, strict=True):
        waits_h = [wait_s / HOUR_S for wait_s in result.batch_wait_percentiles_s]
        wait_axes.plot(waits_h, range(101), color=color, label=title)
    wait_axes.set_xscale("symlog", linthresh=1)
    wait_axes.xaxis.set_major_formatter("{x:g}")
    wait_axes.set(title="Batch waits", xlabel="wait, hours", ylabel="% of jobs started", ylim=(0, 100))
    wait_axes.set_xlim(left=0)
    wait_axes.legend(loc="lower right")

    wastes = [result.urgent_waste_node_hours for result in results]
    waste_axes.bar_label(waste_axes.bar(titles, wastes, color=_POLICY_COLORS), fmt="{:,.1f}")
    waste_axes.set(title="Task work lost to urgent requests", ylabel="node-hours")
    refusal_counts = [result.urgent_refusal_count for result in results]
    refusal_axes.bar_label(refusal_axes.bar(titles, refusal_counts, color=_POLICY_COLORS))
    refusal_axes.set(
        title=f"Refused urgent requests, of {results[0].urgent_request_count:,}", ylabel="requests"
    )
    for axes in (waste_axes, refusal_axes):
        axes.margins(y=0.1)
        axes.set_ylim(bottom=0)
    return figure


def _draw_utilization(report: Report) -> Figure:
    figure = Figure(figsize=(11, 7), layout="constrained")
    days = [index * report.trace.duration_s / DAY_S / INTERVAL_COUNT for index in range(INTERVAL_COUNT + 1)]
    for axes, result in zip(figure.subplots(len(report.policies), sharex=True), report.policies, strict=True):
        rows = [[100 * value for value in (*row, row[-1])] for row in result.usage_by_interval.values()]
        axes.stackplot(days, rows, labels=list(USAGE_TITLES.values()), colors=_USAGE_COLORS, step="post")
        axes.set(title=POLICY_TITLES[result.policy], ylabel="% of nodes", xlim=(0, days[-1]), ylim=(0, 100))
    axes.set_xlabel("days")
    figure.legend(*axes.get_legend_handles_labels(), loc="outside lower center", ncols=len(USAGE_TITLES))
    return figure
