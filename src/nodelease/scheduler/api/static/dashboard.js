// Polls /v1/overview and draws it. Text from the cluster only ever becomes a text node.
"use strict";

const POLL_INTERVAL_MS = 1000;
const MAX_SAMPLE_COUNT = 900;
const MAX_BAR_COUNT = 150;
const MAX_LEGEND_OWNERS = 30;
const STATE_COLORS = {
  free: "#dfe4ea", offered: "#b8c2cc", reserved: "#8793a1", draining: "#f4a300", drained: "#6b5b4d", quarantined: "#111",
};

const samples = [];
const ownerColors = new Map();
let mapLayout = null;

const getElement = (id) => document.getElementById(id);
const formatTime = (time) => (time == null ? "" : new Date(time * 1000).toLocaleTimeString());
const formatCount = (count) => Math.round(count ?? 0).toLocaleString();

function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

// Red is kept for urgent requests, and violet for batch jobs.
function getOwnerColor(owner) {
  if (owner.startsWith("urgent:")) return "#d62839";
  if (owner.startsWith("job:")) return "#7b4fb3";
  if (!ownerColors.has(owner)) {
    const index = ownerColors.size;
    ownerColors.set(owner, `hsl(${90 + ((index * 97) % 150)} 50% ${38 + ((index * 11) % 24)}%)`);
  }
  return ownerColors.get(owner);
}

function resetCanvas(id) {
  const canvas = getElement(id);
  const [width, height] = [canvas.clientWidth, canvas.clientHeight];
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  return { context, width, height };
}

function drawMap(nodes) {
  const { context, width, height } = resetCanvas("map");
  let size = 40;
  while (size > 1 && Math.floor(width / size) * Math.floor(height / size) < nodes.length) size--;
  const columnCount = Math.floor(width / size);
  const side = size > 3 ? size - 1 : size;
  nodes.forEach(([, state, owner, isLoan], index) => {
    const [x, y] = [(index % columnCount) * size, Math.floor(index / columnCount) * size];
    context.fillStyle = STATE_COLORS[state] ?? getOwnerColor(owner);
    context.fillRect(x, y, side, side);
    if (isLoan) {
      context.fillStyle = "#fff";
      context.fillRect(x + side / 3, y + side / 3, side / 3, side / 3);
    }
  });
  mapLayout = { nodes, size, columnCount };
}

function drawLegend(counts) {
  // Urgent requests and jobs come first, so that many pilots do not hide them.
  const isPilot = (owner) => owner.startsWith("pilot:");
  const owners = [...counts.keys()].sort((a, b) => isPilot(a) - isPilot(b)).slice(0, MAX_LEGEND_OWNERS).map((owner) => [owner, getOwnerColor(owner)]);
  const items = [...owners, ...Object.entries(STATE_COLORS)].map(([label, color]) => {
    const swatch = createElement("i");
    swatch.style.background = color;
    return createElement("li", swatch, label);
  });
  getElement("legend").replaceChildren(...items, createElement("li", "white dot: loan"));
}

function drawSizes(nodeCount) {
  const { context, width, height } = resetCanvas("sizes");
  // The number of bars is bounded, because each has a rectangle for every owner.
  const stride = Math.ceil(samples.length / MAX_BAR_COUNT);
  const bars = samples.filter((_, index) => (samples.length - 1 - index) % stride === 0);
  const sampleWidth = width / Math.max(bars.length, 30);
  bars.forEach(({ counts }, index) => {
    let y = height - 16;
    for (const [owner, count] of counts) {
      const barHeight = (count / nodeCount) * (height - 32);
      context.fillStyle = getOwnerColor(owner);
      context.fillRect(Math.floor(index * sampleWidth), (y -= barHeight), Math.ceil(sampleWidth), barHeight + 0.5);
    }
  });
  context.fillStyle = "#5b6675";
  context.font = "12px system-ui, sans-serif";
  context.fillText(`${nodeCount} nodes`, 0, 12);
  context.fillText(`${formatTime(samples[0].time)} to ${formatTime(samples.at(-1).time)}`, 0, height - 2);
}

function fillTable(id, rows, columns) {
  const createRow = (tag, cells) => createElement("tr", ...cells.map((cell) => createElement(tag, String(cell))));
  getElement(id).replaceChildren(
    createRow("th", Object.keys(columns)),
    ...rows.map((row) => createRow("td", Object.values(columns).map((getCell) => getCell(row) ?? ""))),
  );
}

function drawOverview({ status, nodes, pilots, requests, jobs, loans }) {
  document.querySelector("main").hidden = false;
  const figures = {
    "Nodes": status.node_count,
    "Available if urgent": status.urgent_available_node_count,
    "On loan": status.loaned_node_count,
    "Quarantined": status.node_counts.quarantined,
    "Running tasks": status.task_counts.running,
    "Queued tasks": status.task_counts.queued,
  };
  getElement("figures").replaceChildren(...Object.entries(figures).map(
    ([name, value]) => createElement("div", createElement("dt", name), createElement("dd", formatCount(value))),
  ));
  const unsortedCounts = new Map();
  for (const [, , owner] of nodes) if (owner) unsortedCounts.set(owner, (unsortedCounts.get(owner) ?? 0) + 1);
  const counts = new Map([...unsortedCounts].sort());
  samples.push({ time: Date.now() / 1000, counts });
  if (samples.length > MAX_SAMPLE_COUNT) samples.shift();
  drawMap(nodes);
  drawLegend(counts);
  drawSizes(status.node_count);
  fillTable("requests", requests, {
    "Id": (request) => request.id,
    "User": (request) => request.user,
    "State": (request) => request.state,
    "Nodes": (request) => `${request.secured_node_count} of ${request.requested_node_count}`,
    "Timeline": (request) => Object.entries(request.timeline).map(([step, s]) => `${step} ${s.toFixed(2)} s`).join(", "),
    "Lost slot-s": (request) => formatCount(request.estimated_waste_slot_s),
    "Command": (request) => request.argv.join(" ").slice(0, 80),
  });
  fillTable("pilots", pilots, {
    "Name": (pilot) => pilot.name,
    "User": (pilot) => pilot.user,
    "State": (pilot) => pilot.state,
    "Nodes": (pilot) => `${pilot.node_count} of ${pilot.spec.nodes}`,
    "Queued": (pilot) => formatCount(pilot.task_counts.queued),
    "Running": (pilot) => formatCount(pilot.task_counts.running),
    "Succeeded": (pilot) => formatCount(pilot.task_counts.succeeded),
    "Failed": (pilot) => formatCount(pilot.task_counts.failed),
  });
  fillTable("loans", loans, {
    "Pilot": (loan) => loan.pilot,
    "Nodes": (loan) => loan.nodes.length,
    "Return time": (loan) => formatTime(loan.return_time),
    "Waiting": (loan) => loan.waiting_owner,
  });
  fillTable("jobs", jobs, {
    "Id": (job) => job.id,
    "User": (job) => job.user,
    "State": (job) => job.state,
    "Nodes": (job) => job.requested_node_count,
    "Start": (job) => formatTime(job.start_time ?? job.planned_start_time),
  });
}

function showConnection(text, isError) {
  getElement("connection").textContent = text;
  getElement("connection").className = isError ? "error" : "";
}

async function pollOverview() {
  const token = sessionStorage.getItem("token");
  getElement("login").hidden = token !== null;
  if (token === null) return;
  try {
    const headers = { Authorization: `Bearer ${token}` };
    const response = await fetch("v1/overview", { headers, signal: AbortSignal.timeout(5000) });
    const body = await response.json();
    if (response.status === 401 || response.status === 403) sessionStorage.removeItem("token");
    if (!response.ok) throw new Error(body.message);
    drawOverview(body);
    showConnection(`leader ${body.status.leader}`, false);
  } catch (error) {
    showConnection(`Not current: ${error.message}`, true);
  }
  setTimeout(pollOverview, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  pollOverview();
});

getElement("map").addEventListener("pointermove", ({ offsetX, offsetY }) => {
  const { nodes, size, columnCount } = mapLayout;
  const column = Math.floor(offsetX / size);
  const node = column < columnCount ? nodes[Math.floor(offsetY / size) * columnCount + column] : undefined;
  getElement("selection").textContent = node ? node.slice(0, 3).filter(Boolean).join(", ") : "";
});

pollOverview();
