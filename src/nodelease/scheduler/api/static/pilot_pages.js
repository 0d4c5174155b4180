// Pilots and their tasks.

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
const TASK_PAGE_SIZE = 25;
const TASK_STATES = ["queued", "running", "succeeded", "failed", "cancelled"];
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
  const shownState = query.get("state") ?? (pilot.task_counts.failed ? "failed" : "running");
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
    "Reason": (task) => createProse(task.reason),
  });
}

export function renderTaskPage({ segments: [, pilot, id] }) {
  const path = createPath("pilots", pilot, "tasks", id);
  const createOutputSection = (task, title, stream, option) =>
    createSection(
      title,
      renderOutput(
        `${path}/logs?stream=${stream}&attempt=${task.attempts.at(-1).attempt}`,
        `task logs ${id} --pilot ${pilot}${option}`,
      ),
    );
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
    task.attempts.length > 0 && [
      createSection("Attempts", createAttemptTable(task.attempts)),
      createOutputSection(task, "Standard output", "stdout", ""),
      createOutputSection(task, "Standard error", "stderr", " --stderr"),
    ],
  ]);
}

function createAttemptTable(attempts) {
  return createTable("attempts", attempts, {
    "Attempt": (attempt) => attempt.attempt,
    "Node": (attempt) => createNodeLink(attempt.node),
    "Outcome": (attempt) => createState(attempt.outcome),
    "Exit code": (attempt) => attempt.exit_code,
    ...USAGE_COLUMNS,
    "Node's error": (attempt) => createProse(attempt.node_error),
  });
}
