// Urgent requests and batch jobs. A page's `kind` is "urgent" or "jobs", as in the API's paths.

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
import {
  formatAssignments,
  formatCommand,
  formatCount,
  formatDueTime,
  formatDuration,
  formatHostList,
  formatTime,
  formatWork,
  sumValues,
  truncateText,
} from "./format.js";

const LIST_MAX_AGE_MS = 10_000;
const RUN_MAX_AGE_MS = 2000;
const RETURNS_MAX_AGE_MS = 5000;
const MAX_CELL_LENGTH = 160;

const createRunState = (run) => createState(run.is_interrupted ? "interrupted" : run.state);

export const isRunOpen = (run) => ["queued", "starting", "running"].includes(run.state);

/** Returns what the pilots have measured, never the estimate. */
function formatLoss(request, slotS = sumValues(Object.values(request.lost_slot_s))) {
  return formatWork(slotS, request.is_loss_complete);
}

function formatStartLatency({ timeline, start_after_s: startAfterS }) {
  return timeline.started == null ? null : formatDuration(timeline.started - startAfterS);
}

function createSummary(run) {
  return createProse(truncateText(run.reason ?? formatCommand(run.argv), MAX_CELL_LENGTH));
}

export function createRequestTable(requests, rowCount) {
  const columns = {
    "Id": (request) => createLink(request.id, createPath("urgent", `${request.id}@${request.user}`)),
    "State": createRunState,
    "Nodes": (request) => `${request.secured_node_count} of ${request.requested_node_count}`,
    "User": (request) => request.user,
    "Submitted": (request) => formatTime(request.submit_time),
    "Started in": formatStartLatency,
    "Work lost": (request) => formatLoss(request),
    "Reason or command": createSummary,
  };
  return createTable("requests", requests, columns, rowCount);
}

export function createJobTable(jobs, rowCount) {
  const columns = {
    "Id": (job) => createLink(job.id, createPath("jobs", `${job.id}@${job.user}`)),
    "State": createRunState,
    "Nodes": (job) => job.requested_node_count,
    "User": (job) => job.user,
    "Start": (job) => formatTime(job.start_time) ?? formatDueTime(job.planned_start_time),
    "Walltime": (job) => formatDuration(job.walltime_s),
    "Reason or command": createSummary,
  };
  return createTable("jobs", jobs, columns, rowCount);
}

export function renderRunList({ segments: [kind] }) {
  const [title, createRunTable] =
    kind === "urgent" ? ["Urgent requests", createRequestTable] : ["Batch jobs", createJobTable];
  const compareRuns = (a, b) => isRunOpen(b) - isRunOpen(a) || b.submit_time - a.submit_time;
  return createSection(
    title,
    renderResource(kind, LIST_MAX_AGE_MS, (runs) => createRunTable(runs.sort(compareRuns))),
  );
}

export function renderRunPage({ segments: [kind, id], query }) {
  const path = createPath(kind, id);
  const isUrgent = kind === "urgent";
  const rank = Number(query.get("rank"));
  return renderResource(path, RUN_MAX_AGE_MS, (run) => [
    createSection(`${isUrgent ? "Urgent request" : "Batch job"} ${run.id}`, createRunFields(run, isUrgent)),
    isUrgent && createSection("Victims", createVictimTable(run)),
    isUrgent &&
      run.nodes.length > 0 &&
      sumValues(Object.values(run.reclaimed_node_counts)) > 0 &&
      createSection("Return of the nodes", renderReturns(path, run)),
    run.ranks.length > 0 && [
      createSection("Ranks", createRankTable(path, run)),
      createSection(
        `Output of ${run.ranks_per_node > 1 && !run.is_once ? "ranks" : "rank"} ${formatRanks(run, rank)}`,
        renderOutput(
          `${path}/logs?rank=${rank}&restart=${run.restart_count}`,
          `${isUrgent ? "urgent" : "job"} logs ${id} --rank ${rank}`,
        ),
      ),
    ],
  ]);
}

function createRunFields(run, isUrgent) {
  return createFields({
    "State": createRunState(run),
    "Reason": run.reason,
    "User": run.user,
    "Command": formatCommand(run.argv),
    "Requested nodes": formatCount(run.requested_node_count),
    "Nodes": formatHostList(run.nodes),
    "Ranks on each node": run.is_once ? "one, on the first node only" : run.ranks_per_node,
    "Running steps": describeSteps(run),
    "Restarts": run.restart_count || null,
    "Walltime": formatDuration(run.walltime_s),
    "Submitted": formatTime(run.submit_time),
    "Started": formatTime(run.start_time),
    [isRunOpen(run) ? "Walltime ends" : "Ended"]: formatDueTime(run.end_time),
    ...(isUrgent ? listRequestFields(run) : listJobFields(run)),
  });
}

function describeSteps({ ranks }) {
  const nodeCount = ranks.filter((rank) => rank.step_count > 0).length;
  return nodeCount > 0 && `on ${formatCount(nodeCount)} of ${formatCount(ranks.length)} nodes`;
}

function describeAnswer({ state, status, secured_node_count: count }) {
  if (status !== "refused") return `${status}, with ${count} nodes secured`;
  return state === "cancelled" ? "cancelled before its grant" : `refused; ${count} nodes could be secured`;
}

function listRequestFields(request) {
  const steps = Object.entries(request.timeline).map(
    ([step, delayS]) => `${step} at ${formatDuration(delayS)}`,
  );
  return {
    "Answer": describeAnswer(request),
    "Earliest start": request.start_after_s > 0 && formatDueTime(request.submit_time + request.start_after_s),
    "Deadline": formatTime(request.deadline_time),
    "Labels": formatAssignments(request.labels),
    "Batch job": request.batch_job_id,
    "Timeline": steps.join(", "),
    "Work lost": formatLoss(request),
    "Estimate": `${formatCount(request.estimated_waste_slot_s)} slot-s of lost work and idle slots`,
  };
}

function listJobFields(job) {
  return {
    "Priority": job.priority,
    "Planned start": formatDueTime(job.planned_start_time),
    "Reserved nodes": formatHostList(job.reserved_nodes),
  };
}

function createVictimTable(request) {
  // A request that has ended without a grant took nothing from a pilot that reported no loss.
  const isTaken = isRunOpen(request) || request.nodes.length > 0;
  const pilots = Object.keys({ ...(isTaken ? request.reclaimed_node_counts : {}), ...request.lost_slot_s });
  return createTable("victims", pilots, {
    "Pilot": (pilot) => createOwnerLink(`pilot:${pilot}`),
    "Nodes": (pilot) => request.reclaimed_node_counts[pilot],
    "Work lost": (pilot) => formatLoss(request, request.lost_slot_s[pilot] ?? 0),
  });
}

function renderReturns(path, request) {
  return renderResource(`${path}/returns`, RETURNS_MAX_AGE_MS, (returns) => {
    if (returns.length === 0) {
      return createNote(
        isRunOpen(request) ? "It still holds them." : "The recent events name no next owner.",
      );
    }
    return createTable("returns", returns, {
      "Next owner": (entry) => createOwnerLink(entry.owner),
      "Time": (entry) => formatTime(entry.time),
      "After the end": (entry) =>
        entry.time >= request.end_time ? formatDuration(entry.time - request.end_time) : null,
      "Nodes": (entry) => createProse(formatHostList(entry.nodes)),
    });
  });
}

/** Returns the ranks of the node at `index`, as the run's reason numbers them. */
function formatRanks({ ranks_per_node: count, is_once: isOnce }, index) {
  return count > 1 && !isOnce ? `${index * count}-${(index + 1) * count - 1}` : index;
}

function createRankState({ state, quarantine_reason: quarantineReason }) {
  return quarantineReason ? [createState("quarantined"), `, last known as ${state}`] : createState(state);
}

/** Failed ranks, and those on quarantined nodes, come first. */
function createRankTable(path, run) {
  const hasFailed = ({ state, exit_code: exitCode, quarantine_reason: quarantineReason }) =>
    Boolean(quarantineReason) || (!["starting", "running"].includes(state) && exitCode !== 0);
  return createTable(
    "ranks",
    [...run.ranks].sort((a, b) => hasFailed(b) - hasFailed(a)),
    {
      "Rank": (rank) => createLink(formatRanks(run, rank.rank), `${path}?rank=${rank.rank}`),
      "Node": (rank) => createNodeLink(rank.node),
      "State": createRankState,
      "Running steps": (rank) => rank.step_count,
      "Exit code": (rank) => rank.exit_code,
      "Reason": (rank) => createProse(rank.quarantine_reason ?? rank.reason),
      "Output error": (rank) => createProse(rank.output_error),
    },
    10,
  );
}
