// Pilots and their tasks.

import { readResource } from "./api.js";
import {
  createFields,
  createLink,
  createNodeLink,
  createNote,
  createOwnerLink,
  createPath,
  createProse,
  createSection,
  createState,
  createTable,
  renderOutput,
  renderResource,
} from "./components.js";
import { createElement } from "./dom.js";
import {
  formatAssignments,
  formatCommand,
  formatCount,
  formatCounts,
  formatDueTime,
  formatDuration,
  formatHostList,
  formatTime,
  formatWork,
} from "./format.js";

const LIST_MAX_AGE_MS = 5000;
const PILOT_MAX_AGE_MS = 2000;
const WAIT_REASON_MAX_AGE_MS = 10_000;
const TASK_PAGE_SIZE = 25;
const STREAMS = [
  ["stdout", "Standard output", ""],
  ["stderr", "Standard error", " --stderr"],
];
const TASK_STATES = ["queued", "running", "succeeded", "failed", "cancelled"];
const OPENING_STATES = ["failed", "running", "queued", "succeeded", "cancelled"]; // The first that has tasks.
// Of a task or an attempt.
const USAGE_COLUMNS = {
  "Start": (row) => formatTime(row.start_time),
  "Duration": (row) => formatDuration(row.duration_s),
  "CPU time": (row) => formatDuration(row.cpu_time_s),
  "Peak memory": (row) => row.peak_memory_mb != null && `${formatCount(row.peak_memory_mb)} MB`,
};

/** Whether it has reported task counts that are no longer current, because no process is connected. */
export function isPilotSilent({ state, endpoint, task_counts: taskCounts }) {
  return ["running", "stopping"].includes(state) && endpoint === null && "running" in taskCounts;
}

function createPilotState(pilot) {
  return isPilotSilent(pilot)
    ? createElement("span", { class: "error" }, "no process")
    : createState(pilot.state);
}

function explainState(pilot) {
  if (pilot.state === "ended" && pilot.task_counts.queued > 0) {
    return `${pilot.reason}; its tasks wait for a new pilot of this name`;
  }
  if (pilot.reason || pilot.state !== "queued") return pilot.reason ?? pilot.wait_reason;
  if (pilot.planned_start_time === null) return `waits in the queue for ${pilot.spec.nodes} nodes`;
  return `waits for its nodes until ${formatDueTime(pilot.planned_start_time)}`;
}

export function createPilotTable(pilots, rowCount) {
  const columns = {
    "Name": (pilot) => createLink(pilot.name, createPath("pilots", pilot.name)),
    "State": createPilotState,
    "Nodes": (pilot) => `${formatCount(pilot.node_count)} of ${formatCount(pilot.spec.nodes)}`,
    "User": (pilot) => pilot.user,
    "Queued": (pilot) => formatCount(pilot.task_counts.queued),
    "Running": (pilot) => (isPilotSilent(pilot) ? "unknown" : formatCount(pilot.task_counts.running)),
    "Succeeded": (pilot) => formatCount(pilot.task_counts.succeeded),
    "Failed": (pilot) => formatCount(pilot.task_counts.failed),
    "Reason": (pilot) => createProse(explainState(pilot)),
  };
  return createTable("pilots", pilots, columns, rowCount);
}

export function renderPilotList() {
  return createSection(
    "Pilots",
    renderResource("pilots", LIST_MAX_AGE_MS, (pilots) => createPilotTable(pilots)),
  );
}

export function renderPilotPage({ segments: [, name], query, overview }) {
  const path = createPath("pilots", name);
  return renderResource(path, PILOT_MAX_AGE_MS, (pilot) => {
    const canReadTasks = overview.principal.role === "admin" || overview.principal.user === pilot.user;
    return [
      createSection(`Pilot ${pilot.name}`, createPilotFields(pilot)),
      createSection(
        "Tasks",
        canReadTasks
          ? renderTasks(path, pilot, query)
          : createNote(`Only ${pilot.user} and administrators see them.`),
      ),
    ];
  });
}

function createPilotFields(pilot) {
  const { spec } = pilot;
  const size = `${pilot.node_count}, of which ${pilot.loaned_node_count} on loan`;
  return createFields({
    "State": createPilotState(pilot),
    "Reason": explainState(pilot),
    "User": pilot.user,
    "Size": `${size}; asks for ${spec.nodes}, at least ${spec.min_nodes ?? 0}, at most ${spec.max_nodes ?? spec.nodes}`,
    "Nodes": formatHostList(pilot.nodes),
    "Labels": formatAssignments(spec.labels),
    "Started": formatTime(pilot.start_time),
    [pilot.state === "running" ? "Walltime ends" : "Ended"]: formatDueTime(pilot.end_time),
    [isPilotSilent(pilot) ? "Tasks when last reported" : "Tasks"]: formatCounts(pilot.task_counts),
    "Work completed": formatWork(pilot.completed_slot_s, !pilot.worker_slot_s),
    "Work lost": formatWork(pilot.killed_slot_s, !pilot.killed_worker_count),
    "Killed workers": pilot.killed_worker_count || null,
    "Service host": pilot.service_host,
  });
}

function renderTasks(path, pilot, query) {
  const shownState = query.get("state") ?? OPENING_STATES.find((state) => pilot.task_counts[state]) ?? "running";
  const tabs = TASK_STATES.map((state) =>
    createElement(
      "a",
      { href: `#/${path}?state=${state}`, "aria-current": state === shownState && "true" },
      `${state} ${formatCount(pilot.task_counts[state])}`,
    ),
  );
  const parameters = new URLSearchParams({
    state: shownState,
    after: query.get("after") ?? 0,
    limit: TASK_PAGE_SIZE + 1, // The last shows that there is a next page.
  });
  return [
    createElement("nav", { "aria-label": "Task states" }, tabs),
    renderResource(`${path}/tasks?${parameters}`, PILOT_MAX_AGE_MS, ({ tasks, next_after: nextAfter }) => {
      const after = tasks.length > TASK_PAGE_SIZE ? tasks[TASK_PAGE_SIZE - 1].id : nextAfter;
      return [
        createTaskTable(path, tasks.slice(0, TASK_PAGE_SIZE)),
        after !== null &&
          createNote(createLink("Next page", `${path}?${new URLSearchParams({ state: shownState, after })}`)),
      ];
    }),
  ];
}

function createTaskTable(path, tasks) {
  return createTable("tasks", tasks, {
    "Id": (task) => createLink(task.id, `${path}/${task.id}`),
    "Name": (task) => task.name,
    "State": (task) => createState(task.state),
    "Exit code": (task) => task.exit_code,
    "Attempts": (task) => task.attempt_count,
    "Node": (task) => createNodeLink(task.node),
    ...USAGE_COLUMNS,
    "Reason": (task) => createProse(task.state === "queued" ? readWaitReason(path, task) : task.reason),
  });
}

/** A list of tasks has no such reason, which the pilot works out for one task at a time. */
function readWaitReason(path, task) {
  return readResource(`${path}/tasks/${task.id}`, WAIT_REASON_MAX_AGE_MS).value?.explanation;
}

export function renderTaskPage({ segments: [, pilot, id], query }) {
  const path = createPath("pilots", pilot, "tasks", id);
  const createAttemptSections = ({ attempts }) => {
    const shown = attempts.find(({ attempt }) => attempt === Number(query.get("attempt"))) ?? attempts.at(-1);
    const suffix = attempts.length > 1 ? ` of attempt ${shown.attempt}` : "";
    const sections = STREAMS.map(([stream, title, option]) =>
      createSection(
        title + suffix,
        renderOutput(
          `${path}/logs?stream=${stream}&attempt=${shown.attempt}`,
          `task logs ${id} --pilot ${pilot} --attempt ${shown.attempt}${option}`,
        ),
      ),
    );
    // The end of the first is in view without scrolling.
    const [first, second] = shown.outcome === "running" || shown.exit_code === 0 ? sections : sections.reverse();
    const table = createAttemptTable(createPath("pilots", pilot, id), attempts);
    return [first, createSection("Attempts", table), second];
  };
  return renderResource(path, PILOT_MAX_AGE_MS, (task) => [
    createSection(
      `Task ${task.id}`,
      createFields({
        "Pilot": createOwnerLink(`pilot:${pilot}`),
        "Name": task.name,
        "State": createState(task.state),
        "Reason": task.explanation,
        "Command": formatCommand(task.spec.command),
        "Array index": task.array_index,
      }),
    ),
    task.attempts.length > 0 && createAttemptSections(task),
  ]);
}

function createAttemptTable(pagePath, attempts) {
  return createTable("attempts", attempts, {
    "Attempt": ({ attempt }) => createLink(attempt, `${pagePath}?attempt=${attempt}`),
    "Node": (attempt) => createNodeLink(attempt.node),
    "Outcome": (attempt) => createState(attempt.outcome),
    "Exit code": (attempt) => attempt.exit_code,
    ...USAGE_COLUMNS,
    "Node's error": (attempt) => createProse(attempt.node_error),
  });
}
