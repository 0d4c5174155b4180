// The sizes of the allocations over time. A period without an answer from the scheduler is a gap.

import { getOwnerColor } from "./colors.js";
import { createSwatch } from "./components.js";
import { createElement, getElement, updateElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

const MAX_SAMPLE_INTERVAL_S = 4;
const MIN_DURATION_S = 60;
const MAX_DURATION_S = 3600;
const MAX_PERIOD_COUNT = 1200;
const MAX_PILOT_COUNT = 8; // The smaller pilots are one series.
const WIDTH = 1000;
const HEIGHT = 400;
const SUM_LABELS = { job: "batch jobs", pilot: "other pilots", urgent: "urgent requests" };

// A period is `{ start, end, counts }`, with the same node counts in each of its samples.
const loadPeriods = () => JSON.parse(sessionStorage.getItem("periods") ?? "[]");

let recordedTime = 0;

export function recordSample(time, ownedNodeCounts) {
  if (time === recordedTime) return;
  recordedTime = time;
  const periods = loadPeriods().filter(({ end }) => end > time - MAX_DURATION_S && end <= time);
  const counts = sumSeries(ownedNodeCounts);
  const last = periods.at(-1);
  const isContinuous = last && time - last.end <= MAX_SAMPLE_INTERVAL_S;
  if (isContinuous) last.end = time;
  if (!isContinuous || JSON.stringify(last.counts) !== JSON.stringify(counts)) {
    periods.push({ start: time, end: time, counts });
  }
  sessionStorage.setItem("periods", JSON.stringify(periods.slice(-MAX_PERIOD_COUNT)));
}

function sumSeries(ownedNodeCounts) {
  const counts = {};
  let pilotCount = 0;
  for (const [owner, count] of Object.entries(ownedNodeCounts).sort((a, b) => b[1] - a[1])) {
    const [kind] = owner.split(":");
    const series = kind === "pilot" && ++pilotCount <= MAX_PILOT_COUNT ? owner : kind;
    counts[series] = (counts[series] ?? 0) + count;
  }
  return counts;
}

export function drawChart(nodeCount) {
  const periods = loadPeriods();
  if (periods.length === 0) return;
  const now = Date.now() / 1000;
  const start = Math.max(periods[0].start, now - MAX_DURATION_S);
  const durationS = Math.max(now - start, MIN_DURATION_S);
  const getX = (time) => Math.round((Math.max(time - start, 0) / durationS) * WIDTH);
  const svg = createElement(
    "svg",
    {
      viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
      preserveAspectRatio: "none",
      role: "img",
      "aria-label": "Nodes by owner",
    },
    createHatching(),
    createSeries(periods, getX, HEIGHT / Math.max(nodeCount, 1)),
    createGaps(periods, getX, now),
  );
  const hasSum = periods.some(({ counts }) => counts.pilot);
  updateElement(
    getElement("chart"),
    createAxis(
      `${formatCount(nodeCount)} nodes`,
      hasSum && [createSwatch(getOwnerColor("pilot")), SUM_LABELS.pilot],
    ),
    svg,
    createAxis(formatTime(start), formatTime(start + durationS)),
  );
}

function createAxis(...labels) {
  return createElement(
    "div",
    { class: "axis note" },
    labels.map((label) => createElement("span", {}, label)),
  );
}

function createHatching() {
  const attributes = {
    width: 12,
    height: 12,
    patternUnits: "userSpaceOnUse",
    patternTransform: "rotate(45)",
  };
  const stripe = createElement("rect", { width: 3, height: 12, fill: "#b8c2cc" });
  return createElement("pattern", { id: "hatching", ...attributes }, stripe);
}

/** Stacks the series in the order of their names: jobs, pilots, urgent requests. */
function createSeries(periods, getX, nodeHeight) {
  const outlines = new Map();
  for (const { start, end, counts } of periods) {
    let y = HEIGHT;
    for (const series of Object.keys(counts).sort()) {
      const height = counts[series] * nodeHeight;
      const rectangle = `M${getX(start)} ${y}H${getX(end)}v${-height}H${getX(start)}z`;
      outlines.set(series, (outlines.get(series) ?? "") + rectangle);
      y -= height;
    }
  }
  return [...outlines].map(([series, d]) => {
    const title = createElement("title", {}, SUM_LABELS[series] ?? series);
    return createElement("path", { d, fill: getOwnerColor(series), "data-key": series }, title);
  });
}

function createGaps(periods, getX, now) {
  return periods.map(({ end }, index) => {
    const nextStart = periods[index + 1]?.start ?? now;
    if (nextStart - end <= MAX_SAMPLE_INTERVAL_S) return null;
    const title = createElement("title", {}, `No data from ${formatTime(end)} to ${formatTime(nextStart)}`);
    const size = { x: getX(end), width: getX(nextStart) - getX(end), height: HEIGHT };
    return createElement("rect", { class: "gap", ...size }, title);
  });
}
