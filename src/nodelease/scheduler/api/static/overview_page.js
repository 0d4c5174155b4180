// The first page: figures, the map, the chart, and what is open or has just ended.

import { readResource } from "./api.js";
import { drawChart } from "./chart.js";
import { STATE_COLORS, getOwnerColor } from "./colors.js";
import {
  createLink,
  createNote,
  createOwnerLink,
  createSection,
  createState,
  createSwatch,
  createTable,
} from "./components.js";
import { createElement, getElement, updateElement } from "./dom.js";
import { formatCount, formatDueTime, sumValues } from "./format.js";
import { updateMap } from "./node_map.js";
import { createPilotTable, isPilotSilent } from "./pilot_pages.js";
import { addRejections, createJobTable, createRequestTable, isRunOpen } from "./run_pages.js";

const NODE_ROWS_PER_MS = 20; // The leader rebuilds the rows no faster.
const MAX_LEGEND_OWNER_COUNT = 12;
const ENDED_ROW_COUNT = 5;
const MAX_OPEN_ROW_COUNT = 50;

export function renderOverviewPage({ overview }) {
  const { status, pilots, requests, jobs, loans, reservations } = overview;
  const map = readResource("overview", Math.max(1000, status.node_count / NODE_ROWS_PER_MS));
  if (map.value) updateMap(map.value.nodes);
  updateElement(getElement("figures"), createFigures(overview));
  updateElement(getElement("legend"), createLegend(overview));
  drawChart(status.node_count);
  const isPilotOpen = (pilot) => pilot.state !== "ended" || pilot.task_counts.queued > 0;
  return [
    createSection(
      "Urgent requests",
      createRequestTable(addRejections(requests, overview), countShownRows(requests, isRunOpen)),
      createOmissionNote(overview.omitted_request_count, "urgent"),
    ),
    createSection("Pilots", createPilotTable(pilots, countShownRows(pilots, isPilotOpen))),
    createSection(
      "Batch jobs",
      createJobTable(jobs, countShownRows(jobs, isRunOpen)),
      createOmissionNote(overview.omitted_job_count, "jobs"),
    ),
    loans.length > 0 && createSection("Loans", createLoanTable(loans)),
    reservations.length > 0 && createSection("Reservations", createReservationTable(reservations)),
  ];
}

function countShownRows(rows, isOpen) {
  return Math.min(rows.filter(isOpen).length, MAX_OPEN_ROW_COUNT) + ENDED_ROW_COUNT;
}

function createOmissionNote(count, path) {
  return count > 0 && createNote(createLink(`${formatCount(count)} more are open.`, path));
}

/** The task counts are sums over the rows of the pilots' table. */
function createFigures({ status, pilots, principal }) {
  const seesAllUsers = ["viewer", "admin"].includes(principal.role);
  const bookedCount = status.urgent_booked_node_count;
  const countTasks = (state, isIncluded) =>
    sumValues(pilots.filter(isIncluded).map((p) => p.task_counts[state]));
  const unknownCount = countTasks("running", isPilotSilent);
  const strandedCount = countTasks("queued", (pilot) => pilot.state === "ended");
  const figures = [
    ["Nodes", status.node_count],
    [
      "Available if urgent",
      status.urgent_available_node_count,
      `for a short request, now; headroom ${status.urgent_headroom_nodes}${bookedCount > 0 ? `; ${bookedCount} booked for later` : ""}`,
    ],
    ["On loan", status.loaned_node_count],
    ["Quarantined", status.node_counts.quarantined],
    [
      seesAllUsers ? "Running tasks" : "Your running tasks",
      countTasks("running", (pilot) => !isPilotSilent(pilot)),
      unknownCount > 0 && `${formatCount(unknownCount)} more are unknown`,
    ],
    [
      seesAllUsers ? "Queued tasks" : "Your queued tasks",
      countTasks("queued", () => true),
      strandedCount > 0 && `${formatCount(strandedCount)} in ended pilots`,
    ],
  ];
  return figures.map(([name, count, note]) =>
    createElement(
      "div",
      { "data-key": name },
      createElement("dt", {}, name),
      createElement("dd", {}, formatCount(count)),
      note && createElement("dd", { class: "note" }, note),
    ),
  );
}

/** Urgent requests come first, so that many pilots do not hide them. */
function createLegend({ status, owned_node_counts: allCounts, leaving_node_counts: leavingCounts }) {
  const entries = Object.entries(allCounts).map(([owner, count]) => [owner, count - (leavingCounts?.[owner] ?? 0)]);
  const ownedCounts = Object.fromEntries(entries.filter(([, count]) => count > 0));
  const isUrgent = (owner) => owner.startsWith("urgent:");
  const owners = Object.keys(ownedCounts).sort(
    (a, b) => isUrgent(b) - isUrgent(a) || ownedCounts[b] - ownedCounts[a],
  );
  const omittedCount = owners.splice(MAX_LEGEND_OWNER_COUNT).length;
  const createItem = (key, color, label, count) =>
    createElement("li", { "data-key": key }, createSwatch(color), label, ` ${formatCount(count)}`);
  const states = Object.keys(STATE_COLORS).filter((state) => status.node_counts[state]);
  return [
    owners.map((owner) =>
      createItem(owner, getOwnerColor(owner), createOwnerLink(owner), ownedCounts[owner]),
    ),
    omittedCount > 0 && createElement("li", {}, `${formatCount(omittedCount)} smaller owners`),
    states.map((state) =>
      createItem(
        state,
        STATE_COLORS[state],
        createLink(state, `nodes?state=${state}`),
        status.node_counts[state],
      ),
    ),
    status.loaned_node_count > 0 && createElement("li", {}, "white dot: loan"),
  ];
}

function createLoanTable(loans) {
  return createTable("loans", loans, {
    "Borrower": (loan) => createOwnerLink(`pilot:${loan.pilot}`),
    "Nodes": (loan) => formatCount(loan.nodes.length),
    "Return": (loan) => formatDueTime(loan.return_time),
    "Waiting for them": (loan) => createOwnerLink(loan.waiting_owner),
  });
}

function createReservationTable(reservations) {
  return createTable("reservations", reservations, {
    "Name": (reservation) => reservation.name,
    "User": (reservation) => reservation.user,
    "State": ({ state, missing_node_count: count }) =>
      count > 0 ? createElement("span", { class: "error" }, `${state}, lacks ${count}`) : createState(state),
    "Nodes in use": (reservation) => `${reservation.used_node_count} of ${reservation.node_count}`,
    "Start": (reservation) => formatDueTime(reservation.start_time),
    "End": (reservation) => formatDueTime(reservation.end_time),
  });
}
