// Nodes, events, usage and the search.

import { readResource } from "./api.js";
import {
  createFields,
  createLink,
  createNodeLink,
  createNote,
  createOwnerLink,
  createOwnerPath,
  createPath,
  createProse,
  createSection,
  createState,
  createTable,
  renderResource,
} from "./components.js";
import {
  formatAssignments,
  formatCount,
  formatDueTime,
  formatHostList,
  formatTime,
  formatWork,
} from "./format.js";

const NODE_MAX_AGE_MS = 1000;
const LIST_MAX_AGE_MS = 5000;
const SEARCH_MAX_AGE_MS = 2000;
const USAGE_MAX_AGE_MS = 30_000;
const EVENT_COUNT = 200;
const SEARCHED_KINDS = { nodes: "Node", pilots: "Pilot", urgent: "Urgent request", jobs: "Batch job" };

export function renderNodeList({ query }) {
  const state = query.get("state") ?? "quarantined";
  const path = `nodes?${new URLSearchParams({ state })}`;
  return createSection(
    `Nodes that are ${state}`,
    renderResource(path, LIST_MAX_AGE_MS, (nodes) =>
      createTable("nodes", nodes, {
        "Name": (node) => createNodeLink(node.name),
        "Owner": (node) => createOwnerLink(node.owner),
        "Reason": (node) => createProse(node.reason),
      }),
    ),
  );
}

export function renderNodePage({ segments: [, name] }) {
  const path = createPath("nodes", name);
  const eventsPath = `events?${new URLSearchParams({ node: name, limit: EVENT_COUNT, with_archive: false })}`;
  return renderResource(path, NODE_MAX_AGE_MS, (node) => [
    createSection(
      `Node ${node.name}`,
      createFields({
        "State": createState(node.state),
        "Reason": node.reason,
        "Owner": createOwnerLink(node.owner),
        "Loan returns": formatDueTime(node.return_time),
        "Epoch": node.epoch,
        "Slots": node.slots,
        "GPUs": node.gpus,
        "Memory": node.memory_mb > 0 && `${formatCount(node.memory_mb)} MB`,
        "Labels": formatAssignments(node.labels),
        "Agent version": node.version,
      }),
    ),
    createSection(
      "Recent owners",
      renderResource(`${path}/history?with_archive=false`, LIST_MAX_AGE_MS, createOwnershipTable),
    ),
    createSection("Recent events", renderResource(eventsPath, LIST_MAX_AGE_MS, createEventTable)),
  ]);
}

function createOwnershipTable({ ownerships }) {
  return createTable("ownerships", [...ownerships].reverse(), {
    "From": (ownership) => formatTime(ownership.start_time),
    "Owner": (ownership) => createOwnerLink(ownership.owner, ownership.user),
    "User": (ownership) => ownership.user,
    "Why it started": (ownership) => ownership.start_reason.replaceAll("_", " "),
    "Until": (ownership) => formatTime(ownership.end_time),
    "Why it ended": (ownership) => createProse(ownership.end_reason),
  });
}

export function renderEventList() {
  return createSection(
    "Events",
    renderResource(`events?limit=${EVENT_COUNT}`, LIST_MAX_AGE_MS, createEventTable),
  );
}

function createEventTable(events) {
  const table = createTable("events", [...events].reverse(), {
    "Number": (event) => event.sequence,
    "Time": (event) => formatTime(event.time),
    "Event": (event) => createState(event.kind),
    // A rejected request was never created.
    "Owner": (event) => (event.kind === "rejected" ? event.owner : createOwnerLink(event.owner, event.user)),
    "Actor": (event) => event.actor,
    "Nodes": ({ nodes }) =>
      nodes.length === 1 ? createNodeLink(nodes[0]) : createProse(formatHostList(nodes)),
    "Detail": (event) => createProse(event.detail),
  });
  const note = `These are the newest ${EVENT_COUNT}. \`nodelease events --after 0\` prints older ones.`;
  return [table, events.length >= EVENT_COUNT && createNote(note)];
}

export function renderUsagePage() {
  const formatHours = (durationS) => (durationS / 3600).toFixed(2);
  return createSection(
    "Usage",
    renderResource("usage", USAGE_MAX_AGE_MS, (report) => [
      createTable("usage", report.allocations, {
        "User": (usage) => usage.user,
        "Allocation": (usage) => (usage.pilot ? createOwnerLink(`pilot:${usage.pilot}`) : usage.kind),
        "Node-hours": (usage) => formatHours(usage.node_s),
        "Completed slot-hours": (usage) => formatWork(usage.completed_slot_s, !usage.worker_slot_s, formatHours),
        "Lost slot-hours": (usage) =>
          formatWork(usage.killed_slot_s ?? usage.measured_killed_slot_s, !usage.killed_worker_count, formatHours),
      }),
      createNote(`From ${formatTime(report.start_time)} to ${formatTime(report.end_time)}.`),
    ]),
  );
}

export function renderSearchPage({ query }) {
  const name = query.get("name") ?? "";
  const ownerPath = createOwnerPath(name);
  const paths = ownerPath ? [ownerPath] : Object.keys(SEARCHED_KINDS).map((kind) => createPath(kind, name));
  const results = paths.map((path) => ({
    label: SEARCHED_KINDS[path.split("/")[0]],
    path,
    ...readResource(path, SEARCH_MAX_AGE_MS),
  }));
  const matches = results.filter(({ value, error }) => value && !error);
  const failures = results.filter(({ error }) => error && error.status !== 404);
  const isAbsent = results.every(({ error }) => error?.status === 404);
  return createSection(
    `Search for ${name}`,
    matches.map(({ label, path, value }) =>
      createNote(createLink(`${label} ${name}`, path), `: ${value.state}`),
    ),
    failures.map(({ label, error }) => createNote(`${label}: ${error.message}`)),
    isAbsent && createNote("No node, pilot, urgent request or batch job has this name."),
  );
}
