// Urgent requests and batch jobs. A page's `kind` is "urgent" or "jobs", as in the API's paths.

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
import { createRunActions } from "./run_actions.js";

const LIST_MAX_AGE_MS = 10_000;
const RUN_MAX_AGE_MS = 2000;
const RETURNS_MAX_AGE_MS = 5000;
const MAX_CELL_LENGTH = 160;
const OPEN_RANK_STATES = ["starting", "running"];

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

/** Returns the latest rejection of each id, with the fields of a request. */
function listRejectedRequests({ rejections = [] }) {
  const requests = rejections.map(({ owner, user, time, detail }) => {
    const id = owner.replace(/^urgent:|@.*/g, "");
    return [`${id}@${user}`, { id, user, state: "rejected", reason: detail, submit_time: time, end_time: time }];
  });
  return [...new Map(requests.reverse()).values()];
}

/** Returns the open `requests`, and then the ended and the rejected ones, the latest first. */
export function addRejections(requests, overview) {
  const isCreated = ({ id, user }) => requests.some((request) => request.id === id && request.user === user);
  const ended = [
    ...requests.filter((request) => !isRunOpen(request)),
    ...listRejectedRequests(overview).filter((request) => !isCreated(request)),
  ];
  return [...requests.filter(isRunOpen), ...ended.sort((a, b) => b.end_time - a.end_time)];
}

export function createRequestTable(requests, rowCount) {
  const ifCreated = (getCell) => (request) => request.state !== "rejected" && getCell(request);
  const columns = {
    "Id": (request) => createLink(request.id, createPath("urgent", `${request.id}@${request.user}`)),
    "State": createRunState,
    "Nodes": ifCreated((request) => {
      const counts = `${request.secured_node_count} of ${request.requested_node_count}`;
      return request.lost_node_count > 0 ? `${counts}, ${request.lost_node_count} lost` : counts;
    }),
    "User": (request) => request.user,
    "Submitted": (request) => formatTime(request.submit_time),
    "Started in": ifCreated(formatStartLatency),
    "Work lost": ifCreated((request) => formatLoss(request)),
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

export function renderRunList({ segments: [kind], overview }) {
  const [title, createRunTable] =
    kind === "urgent" ? ["Urgent requests", createRequestTable] : ["Batch jobs", createJobTable];
  const compareRuns = (a, b) => isRunOpen(b) - isRunOpen(a) || b.submit_time - a.submit_time;
  return createSection(
    title,
    renderResource(kind, LIST_MAX_AGE_MS, (runs) =>
      createRunTable((kind === "urgent" ? addRejections(runs, overview) : runs).sort(compareRuns)),
    ),
  );
}

function renderRejection({ id, user, reason, submit_time: submitTime }) {
  const fields = { "State": createState("rejected"), "Reason": reason, "User": user };
  return createSection(`Urgent request ${id}`, createFields({ ...fields, "Submitted": formatTime(submitTime) }));
}

export function renderRunPage({ segments: [kind, id], query, overview }) {
  const path = createPath(kind, id);
  const isUrgent = kind === "urgent";
  if (isUrgent && readResource(path, RUN_MAX_AGE_MS).error?.status === 404) {
    const isNamed = (request) => [request.id, `${request.id}@${request.user}`].includes(id);
    const rejection = listRejectedRequests(overview).find(isNamed);
    if (rejection) return renderRejection(rejection);
  }
  return renderResource(path, RUN_MAX_AGE_MS, (run) => [
    createSection(
      `${isUrgent ? "Urgent request" : "Batch job"} ${run.id}`,
      createRunFields(run, isUrgent),
      isUrgent && createRunActions(run, overview.principal, isRunOpen(run)),
    ),
    run.ranks.length > 0 && [
      createOutputSection(kind, id, run, Number(query.get("rank") ?? findFailedRank(run))),
      createSection("Ranks", createRankTable(path, run)),
    ],
    isUrgent && createSection("Victims", createVictimTable(run)),
    isUrgent &&
      run.nodes.length > 0 &&
      sumValues(Object.values(run.reclaimed_node_counts)) > 0 &&
      createSection("Return of the nodes", renderReturns(path, run)),
  ]);
}

/** The reason names the rank that failed first, whose end may have caused that of the others. */
function findFailedRank(run) {
  const ranks = run.ranks.filter(hasRankFailed);
  const namedNodes = new Set(run.reason?.split(/[\s,;:()]+/));
  const isOwnFailure = (rank) => rank.state === "exited" && rank.exit_code > 0 && rank.exit_code < 128;
  return (ranks.find((rank) => namedNodes.has(rank.node)) ?? ranks.find(isOwnFailure) ?? ranks[0])?.rank ?? 0;
}

function createOutputSection(kind, id, run, rank) {
  return createSection(
    `Output of ${run.ranks_per_node > 1 && !run.is_once ? "ranks" : "rank"} ${formatRanks(run, rank)}`,
    renderOutput(
      `${createPath(kind, id)}/logs?rank=${rank}&restart=${run.restart_count}`,
      `${kind === "urgent" ? "urgent" : "job"} logs ${id} --rank ${rank}`,
    ),
  );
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
      const holdsAll = isRunOpen(request) && request.ranks.every(({ state }) => OPEN_RANK_STATES.includes(state));
      return createNote(holdsAll ? "It still holds them." : "The recent events name no next owner.");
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

function hasRankFailed({ state, exit_code: exitCode, quarantine_reason: quarantineReason }) {
  return Boolean(quarantineReason) || (!["starting", "running"].includes(state) && exitCode !== 0);
}

/** Failed ranks, and those on quarantined nodes, come first. */
function createRankTable(path, run) {
  return createTable(
    "ranks",
    [...run.ranks].sort((a, b) => hasRankFailed(b) - hasRankFailed(a)),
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
