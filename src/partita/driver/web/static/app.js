// The pages, selected by the URL fragment, and the polling that keeps them current.

import { createBucketChart, createStageGraph, createTimeline } from "./charts.js";
import {
  createBadge, createFigures, createHtml, createNote, createSection, createTable,
  formatCount, formatDuration, formatSize, formatTime,
} from "./elements.js";

const POLL_MILLISECONDS = 2000;
const REQUEST_TIMEOUT_MILLISECONDS = 30_000;
const FINAL_STATES = ["committed", "failed", "cancelled"];
const SKEW_ACTIONS = {
  split_by_key: "split by key range",
  divided: "rows divided, other input repeated",
  isolated: "own task, spills to disk",
};

async function fetchJson(path) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS);
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function sumField(items, field) {
  return items.reduce((total, item) => total + item[field], 0);
}

function createHeading(title, note) {
  return [createHtml("h1", {}, title), createNote(note)];
}

function createTaskProgress(job) {
  const bar = createHtml("progress", { class: job.state, value: job.committed_task_count, max: Math.max(1, job.task_count) });
  return [bar, `${formatCount(job.committed_task_count)}/${formatCount(job.task_count)}`];
}

function createJobsPage(cluster) {
  const isFinal = (job) => FINAL_STATES.includes(job.state);
  const jobs = cluster.jobs.toSorted((left, right) => isFinal(left) - isFinal(right) || right.started_at - left.started_at);
  const columns = [
    ["Job", (job) => createHtml("a", { href: `#job/${job.job_id}` }, job.job_id)],
    ["State", (job) => createBadge(job.state)],
    ["Tasks", createTaskProgress],
    ["Started", (job) => formatTime(job.started_at)],
    ["Time", (job) => formatDuration(job.wall_seconds), "number"],
    ["Remaining", (job) => formatDuration(job.remaining_seconds), "number"],
    ["Priority", (job) => job.priority, "number"],
    ["Output", (job) => job.output_path, "text"],
  ];
  const figures = {
    "Unfinished jobs": jobs.filter((job) => !isFinal(job)).length,
    Workers: formatCount(cluster.workers.length),
    "Busy slots": `${formatCount(sumField(cluster.workers, "busy_slot_count"))} of ${formatCount(sumField(cluster.workers, "slot_count"))}`,
    "Driver epoch": cluster.epoch,
  };
  return [
    createHeading("Jobs", cluster.storage_directory),
    createHtml("section", {}, createFigures(figures)),
    createHtml("section", {}, jobs.length ? createTable(columns, jobs) : createNote("No job since this driver started.")),
  ];
}

function createWorkersPage(cluster) {
  const compareIds = new Intl.Collator("en", { numeric: true }).compare;
  const isActive = (worker) => worker.state === "active";
  const workers = cluster.workers.toSorted((left, right) => isActive(left) - isActive(right) || compareIds(left.worker_id, right.worker_id));
  const columns = [
    ["Worker", (worker) => worker.worker_id],
    ["State", (worker) => createBadge(worker.state)],
    ["Busy slots", (worker) => `${worker.busy_slot_count}/${worker.slot_count}`, "number"],
    ["Task memory", (worker) => formatSize(worker.task_memory_bytes), "number"],
    ["Committed", (worker) => formatCount(worker.committed_attempt_count), "number"],
    ["Failed", (worker) => formatCount(worker.failed_attempt_count), "number"],
    ["Reason", (worker) => worker.reason, "text"],
  ];
  const content = workers.length ? createTable(columns, workers) : createNote("No worker is connected.");
  return [createHeading("Workers", cluster.storage_directory), createHtml("section", {}, content)];
}

function createNotices({ error, stall_reason: stallReason }) {
  const createNotice = (state, title, text, ...details) =>
    createHtml("section", { class: `notice ${state}` }, createHtml("h2", {}, title), createHtml("pre", {}, text), details);
  const logHeading = error?.task_id ? `Log of task ${error.task_id} on ${error.worker_id}` : "Log";
  const log = error?.log ? [createHtml("h3", {}, logHeading), createHtml("pre", {}, error.log)] : null;
  return [error && createNotice("failed", "Error", error.message, log), stallReason && createNotice("stalled", "Stalled", stallReason)];
}

function createJobFigures(status) {
  return createFigures({
    Time: formatDuration(status.wall_seconds),
    Remaining: formatDuration(status.remaining_seconds),
    Tasks: `${formatCount(status.committed_task_count)}/${formatCount(status.task_count)}`,
    "Failed attempts": formatCount(status.failed_attempt_count),
    "Speculative attempts": formatCount(status.speculative_attempt_count),
    Input: formatSize(status.input_bytes),
    Shuffle: formatSize(status.shuffle_bytes),
    Output: formatSize(status.output_bytes),
    "Output rows": formatCount(status.output_row_count),
    "Peak task memory": formatSize(status.peak_task_memory_bytes),
    "CPU time": formatDuration(status.cpu_seconds),
    "Files created": formatCount(status.files_created),
    "Files opened": formatCount(status.files_opened),
    Priority: status.priority,
  });
}

function createStagesSection({ stages: reportedStages, state }) {
  const stopStage = (stage) => (stage.state === "running" ? { ...stage, state, remaining_seconds: null } : stage);
  const stages = FINAL_STATES.includes(state) ? reportedStages.map(stopStage) : reportedStages;
  const columns = [
    ["Stage", (stage) => stage.name],
    ["Description", (stage) => stage.description, "text"],
    ["Running", (stage) => formatCount(stage.running_task_count), "number"],
    ["Attempts", (stage) => formatCount(stage.attempt_count), "number"],
    ["Rows in", (stage) => formatCount(stage.input_row_count), "number"],
    ["Rows out", (stage) => formatCount(stage.output_row_count), "number"],
    ["Time", (stage) => formatDuration(stage.wall_seconds), "number"],
    ["CPU", (stage) => formatDuration(stage.cpu_seconds), "number"],
  ];
  return createSection("Stages", createHtml("div", { class: "graph" }, createStageGraph(stages)), createTable(columns, stages));
}

function createTimelineSection(status, timeline, now) {
  const failures = timeline.filter((attempt) => attempt.outcome === "failed").slice(-10);
  const columns = [
    ["Task", (attempt) => attempt.task_id],
    ["Worker", (attempt) => attempt.worker_id],
    ["Failed at", (attempt) => formatTime(attempt.finished_at)],
    ["Message", (attempt) => attempt.message, "text"],
  ];
  const note = `Showing the latest ${formatCount(timeline.length)} of ${formatCount(status.attempt_count)} attempts. Successes never displace retries, failures and speculative attempts.`;
  return createSection(
    "Task timeline",
    createTimeline(timeline, status.started_at, now),
    timeline.length < status.attempt_count && createNote(note),
    failures.length > 0 && [createHtml("h3", {}, "Latest failed attempts"), createTable(columns, failures)],
  );
}

function createBucketsPart({ name, buckets }) {
  const columns = [
    ["Skew", (skew) => (skew.kind === "hot_key" ? `hot key with hash ${skew.index.toString(16).padStart(8, "0")}` : `bucket ${skew.index}`)],
    ["Size", (skew) => formatSize(skew.size_bytes), "number"],
    ["Action", (skew) => SKEW_ACTIONS[skew.action]],
    ["Tasks", (skew) => formatCount(skew.task_count), "number"],
  ];
  const summary = `${formatCount(buckets.bucket_count)} buckets, mean ${formatSize(buckets.mean_bytes)}, largest ${formatSize(buckets.max_bytes)}`;
  return [
    createHtml("h3", {}, `${name}: ${summary}`),
    createBucketChart(buckets),
    buckets.skew_actions.length > 0 && createTable(columns, buckets.skew_actions),
  ];
}

function createLedgerSection(ledger) {
  const columns = [
    ["Producer", (entry) => entry.producer_name],
    ["Consumer", (entry) => entry.consumer_name],
    ["Rows written", (entry) => formatCount(entry.written_row_count), "number"],
    ["Rows read", (entry) => formatCount(entry.read_row_count), "number"],
    ["Difference", (entry) => formatCount(entry.read_row_count - entry.written_row_count), "number"],
  ];
  return createSection("Row ledger", createTable(columns, ledger));
}

function createJobPage(records, { status: liveStatus, timeline, now }) {
  const { spec, inputs } = records;
  const status = liveStatus ?? records.status;
  const bucketedStages = status?.stages.filter((stage) => stage.buckets) ?? [];
  const inputColumns = [["Source", (input) => input.description, "text"], ["Files", (input) => formatCount(input.file_count), "number"]];
  return [
    createHeading([spec.job_id, " ", createBadge(liveStatus?.state ?? records.state)], `${spec.user}, ${formatTime(spec.submitted_at)}, to ${spec.output_path}`),
    status && [
      createNotices(status),
      createHtml("section", {}, createJobFigures(status)),
      status.stages.length > 0 && createStagesSection(status),
      timeline.length > 0 && createTimelineSection(status, timeline, now),
      bucketedStages.length > 0 && createSection("Bucket sizes", bucketedStages.map(createBucketsPart)),
      status.ledger.length > 0 && createLedgerSection(status.ledger),
    ],
    createSection("Inputs", createTable(inputColumns, inputs)),
    createSection("SQL", createHtml("pre", { id: "script" }, spec.script)),
  ];
}

let cachedRecords = null;

// Returns the data of the fragment's page, and the function that draws it.
async function loadPage(fragment) {
  if (!fragment.startsWith("#job/")) {
    return [await fetchJson("api/cluster"), fragment === "#workers" ? createWorkersPage : createJobsPage];
  }
  const jobId = decodeURIComponent(fragment.slice("#job/".length));
  const path = `api/jobs/${encodeURIComponent(jobId)}`;
  const job = await fetchJson(path);
  const isStale = job.status === null && !FINAL_STATES.includes(cachedRecords?.state);
  const records = cachedRecords?.spec.job_id === jobId && !isStale ? cachedRecords : await fetchJson(`${path}/records`);
  cachedRecords = records;
  return [[job.status, records.state, jobId], () => createJobPage(records, job)];
}

// Keeps the scroll offsets of the stage graph, the SQL and the log.
function replaceMain(main) {
  const listScrollable = () => [...document.querySelectorAll("main .graph, main pre")];
  const offsets = listScrollable().map((element) => [element.scrollLeft, element.scrollTop]);
  document.querySelector("main").replaceWith(main);
  listScrollable().forEach((element, index) => element.scrollTo(...(offsets[index] ?? [0, 0])));
}

let drawnContent = null;

async function refreshPage() {
  const fragment = location.hash;
  const connection = document.getElementById("connection");
  try {
    const [data, createPage] = await loadPage(fragment);
    const content = JSON.stringify([fragment, data]);
    if (fragment === location.hash && content !== drawnContent) {
      drawnContent = content;
      replaceMain(createHtml("main", {}, createPage(data)));
    }
    connection.hidden = true;
  } catch (error) {
    connection.textContent = `Cannot update this page: ${error.message}`;
    connection.hidden = false;
  }
}

async function pollDriver() {
  // Redrawing would drop a selection that the user is about to copy.
  if (!document.hidden && getSelection().isCollapsed) await refreshPage();
  setTimeout(pollDriver, POLL_MILLISECONDS);
}

// If the new page cannot be loaded, the previous one must not be taken for it.
function changePage() {
  drawnContent = null;
  replaceMain(createHtml("main"));
  refreshPage();
}

addEventListener("hashchange", changePage);
pollDriver();
