// The pages, selected by the URL fragment, and the polling that keeps them current.

import { createBucketChart, createStageGraph, createTimeline } from "./charts.js";
import {
  createBadge, createFigures, createHtml, createNote, createPanel, createSection, createTable,
  formatCount, formatDuration, formatSize, formatTime, updateNode,
} from "./elements.js";
import { createHotKeysSection, createOutputSections, createStepsSection, listWarnings, SKEW_ACTIONS } from "./rows.js";

const POLL_MILLISECONDS = 2000;
const REQUEST_TIMEOUT_MILLISECONDS = 30_000;
const TOKEN = new URLSearchParams(location.search).get("token");
const FINAL_STATES = ["committed", "failed", "cancelled", "unknown"];

function buildUrl(path, parameters = {}) {
  return `${path}?${new URLSearchParams({ ...parameters, ...(TOKEN && { token: TOKEN }) })}`;
}

async function fetchJson(path, parameters) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS);
  const response = await fetch(buildUrl(path, parameters), { signal });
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

// From the submission to the end of the latest run.
function formatTotalTime(status, submittedAt, now) {
  const end = FINAL_STATES.includes(status.state) ? status.finished_at : now;
  return formatDuration(submittedAt !== null && end ? Math.max(0, end - submittedAt) : null);
}

function createJobsPage(cluster, { jobs, now, errors, match_count: matchCount, unfinished_count: unfinishedCount }) {
  const columns = [
    ["Job", ({ status }) => createHtml("a", { id: `job-${status.job_id}`, href: `#job/${status.job_id}` }, status.job_id), "text"],
    ["Owner", (job) => job.user],
    ["State", ({ status }) => createBadge(status.state)],
    ["Tasks", ({ status }) => createTaskProgress(status)],
    ["Submitted", (job) => formatTime(job.submitted_at), "time"],
    ["Total time", (job) => formatTotalTime(job.status, job.submitted_at, now), "number"],
    ["Remaining", ({ status }) => formatDuration(status.remaining_seconds), "number"],
    ["Priority", ({ status }) => status.priority, "number"],
    ["Output", ({ status }) => status.output_path, "text"],
  ];
  const searchLabel = "Search by id, owner, state or output";
  const lostCount = cluster.lost_workers.length;
  const figures = {
    "Unfinished jobs": unfinishedCount,
    Workers: [formatCount(cluster.workers.length), " ", lostCount > 0 && createHtml("a", { class: "badge lost", href: "#workers" }, `${lostCount} lost`)],
    "Busy slots": `${formatCount(sumField(cluster.workers, "busy_slot_count"))} of ${formatCount(sumField(cluster.workers, "slot_count"))}`,
    "Driver epoch": cluster.epoch,
  };
  return [
    createHeading("Jobs", cluster.storage_directory),
    createHtml("section", {}, createFigures(figures)),
    createPanel(
      createHtml("input", { id: "search", type: "search", value: currentSearch, placeholder: searchLabel, "aria-label": searchLabel }),
      errors.map((error) => createHtml("p", { class: "notice stalled" }, `This list may be incomplete: ${error}`)),
      jobs.length ? createTable(columns, jobs) : createNote("No job was found."),
      matchCount > jobs.length && createNote(`Showing ${jobs.length} of ${formatCount(matchCount)} jobs. Search to find the others.`),
    ),
  ];
}

function createWorkersPage(cluster) {
  const compareIds = new Intl.Collator("en", { numeric: true }).compare;
  const isActive = (worker) => worker.state === "active";
  const workers = [...cluster.lost_workers, ...cluster.workers].toSorted((left, right) => isActive(left) - isActive(right) || compareIds(left.worker_id, right.worker_id));
  const columns = [
    ["Worker", (worker) => worker.worker_id],
    ["State", (worker) => createBadge(worker.state)],
    ["Busy slots", (worker) => `${worker.busy_slot_count}/${worker.slot_count}${worker.lag_seconds ? `, ${Math.round(worker.lag_seconds)} s ago` : ""}`, "number"],
    ["Busy resources", (worker) => Object.entries(worker.resources).map(([name, count]) => `${name} ${worker.busy_resources[name] ?? 0}/${count}`).join(", ")],
    ["Task memory", (worker) => formatSize(worker.task_memory_bytes), "number"],
    ["Committed", (worker) => formatCount(worker.committed_attempt_count), "number"],
    ["Failed", (worker) => formatCount(worker.failed_attempt_count), "number"],
    ["Lost at", (worker) => formatTime(worker.lost_at)],
    ["Reason", (worker) => worker.reason, "text"],
  ];
  const content = workers.length ? createTable(columns, workers) : createNote("No worker is connected.");
  return [createHeading("Workers", cluster.storage_directory), createPanel(content)];
}

function createNotices(status) {
  const { error, stall_reason: stallReason, stages } = status;
  const createNotice = (state, title, text, ...details) =>
    createHtml("section", { class: `notice ${state}` }, createHtml("h2", {}, title), createHtml("pre", { tabindex: 0 }, text), details);
  const logHeading = error?.task_id ? `Log of task ${error.task_id} on ${error.worker_id}` : "Log";
  const log = error?.log ? [createHtml("h3", {}, logHeading), createHtml("pre", { tabindex: 0 }, error.log)] : null;
  const isWaiting = status.state === "running" && !sumField(stages, "running_task_count") && stages.some((stage) => stage.is_waiting_for_slot);
  return [
    error && createNotice("failed", "Error", error.message, log),
    stallReason && createNotice("stalled", "Stalled", stallReason),
    status.fallback_reason && createNotice("waiting", "Switched to the fallback plan", status.fallback_reason),
    isWaiting && createNotice("waiting", "Waiting for a slot", "The job has tasks that are ready, but no slot is free for them."),
    listWarnings(status).map(([title, text]) => createNotice("warning", title, text)),
  ];
}

function createJobFigures(status, records, now) {
  const hasOutput = !["failed", "cancelled", "unknown"].includes(status.state);
  return createFigures({
    "Total time": formatTotalTime(status, records.spec.submitted_at, now),
    Runs: records.run_count,
    "Latest run": formatDuration(status.wall_seconds),
    Remaining: formatDuration(status.remaining_seconds),
    Tasks: `${formatCount(status.committed_task_count)}/${formatCount(status.task_count)}`,
    "Failed attempts": formatCount(status.failed_attempt_count),
    "Speculative attempts": formatCount(status.speculative_attempt_count),
    Input: formatSize(status.input_bytes),
    Shuffle: formatSize(status.shuffle_bytes),
    Output: hasOutput ? formatSize(status.output_bytes) : "–",
    "Output rows": hasOutput ? formatCount(status.output_row_count) : "–",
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
    ["Core wait", (stage) => formatDuration(stage.core_wait_seconds), "number"],
    ["Storage wait", (stage) => formatDuration(stage.core_wait_seconds === null ? null : stage.off_cpu_seconds - stage.core_wait_seconds), "number"],
    ["Slot wait", (stage) => formatDuration(stage.slot_wait_seconds), "number"],
  ];
  const note = createNote("CPU, core wait and storage wait are summed over tasks. Storage wait includes any other blocking call, such as a function's.");
  return createSection("Stages", createHtml("div", { class: "graph", tabindex: 0 }, createStageGraph(stages)), createTable(columns, stages), note);
}

function createTimelineSection(status, timeline, now) {
  const failures = timeline.filter((attempt) => attempt.outcome === "failed").slice(-10);
  const columns = [
    ["Task", (attempt) => attempt.task_id],
    ["Worker", (attempt) => attempt.worker_id],
    ["Failed at", (attempt) => formatTime(attempt.finished_at)],
    ["Message", (attempt) => attempt.message, "text"],
  ];
  const attemptColumns = [
    ...columns.slice(0, 2),
    ["Kind", (attempt) => attempt.kind],
    ["Outcome", (attempt) => attempt.outcome],
    ["Start", (attempt) => formatDuration(Math.max(0, attempt.started_at - status.started_at)), "number"],
    ["Duration", (attempt) => formatDuration((attempt.finished_at ?? now) - attempt.started_at), "number"],
  ];
  const note = `Showing the latest ${formatCount(timeline.length)} of ${formatCount(status.attempt_count)} attempts. Successes never displace retries, failures and speculative attempts.`;
  return createSection(
    "Task timeline",
    createTimeline(timeline, status.started_at, now),
    createHtml("details", {}, createHtml("summary", {}, "Attempts as a table"), createTable(attemptColumns, timeline)),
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
  const bucketedStages = status.stages.filter((stage) => stage.buckets);
  const inputColumns = [["Source", (input) => input.description, "text"], ["Files", (input) => formatCount(input.file_count), "number"]];
  return [
    createHeading([spec.job_id, " ", createBadge(status.state)], `${spec.user}, ${formatTime(spec.submitted_at)}, to ${spec.output_path}`),
    // The containers keep the indices of later sections constant for updateNode.
    [
      createNotices(status),
      createHtml("section", {}, createJobFigures(status, records, now)),
      createOutputSections(status),
      createStepsSection(status),
      createHotKeysSection(status, records.hot_key_values),
      status.stages.length > 0 && createStagesSection(status),
      timeline.length > 0 && createTimelineSection(status, timeline, now),
      bucketedStages.length > 0 && createSection("Bucket sizes", bucketedStages.map(createBucketsPart)),
      status.ledger.length > 0 && createLedgerSection(status.ledger),
    ].map((content) => createHtml("div", {}, content)),
    createSection("Inputs", createTable(inputColumns, inputs)),
    createSection("SQL", createHtml("pre", { id: "script", tabindex: 0 }, spec.script)),
  ];
}

let recordCache = null;
let currentSearch = "";

// Returns the title and the content of the fragment's page.
async function loadPage(fragment, search) {
  if (fragment === "#workers") return ["Workers", createWorkersPage(await fetchJson("api/cluster"))];
  if (!fragment.startsWith("#job/")) {
    return ["Jobs", createJobsPage(...(await Promise.all([fetchJson("api/cluster"), fetchJson("api/jobs", { search })])))];
  }
  const jobId = decodeURIComponent(fragment.slice("#job/".length));
  const path = `api/jobs/${encodeURIComponent(jobId)}`;
  const job = await fetchJson(path);
  // During a run, the records change only with a new hot key. Afterwards they change only if a failed job is resumed.
  const key = `${jobId} ${job.status?.started_at} ${job.status?.stages.map((stage) => stage.hot_keys.length)}`;
  const isCached = recordCache?.key === key && (job.status || ["committed", "cancelled"].includes(recordCache.records.status.state));
  const records = isCached ? recordCache.records : await fetchJson(`${path}/records`);
  recordCache = { key, records };
  return [`${jobId} (${(job.status ?? records.status).state})`, createJobPage(records, job)];
}

function changeSearch(event) {
  currentSearch = event.target.value;
  refreshPage();
}

async function refreshPage() {
  const [fragment, search] = [location.hash, currentSearch];
  const connection = document.getElementById("connection");
  try {
    const [title, content] = await loadPage(fragment, search);
    if (fragment !== location.hash || search !== currentSearch) return;
    document.title = `${title} – Partita`;
    const focusedId = document.activeElement.id;
    updateNode(document.querySelector("main"), createHtml("main", {}, content));
    document.getElementById(focusedId)?.focus({ preventScroll: true });
    connection.hidden = true;
  } catch (error) {
    connection.textContent = `Cannot update this page: ${error.message}`;
    connection.hidden = false;
  }
}

async function pollDriver() {
  if (!document.hidden) await refreshPage();
  setTimeout(pollDriver, POLL_MILLISECONDS);
}

// If the new page cannot be loaded, the previous one must not be taken for it.
function changePage() {
  recordCache = null;
  document.title = "Partita";
  document.querySelector("main").replaceChildren();
  refreshPage();
}

document.getElementById("metrics").href = buildUrl("metrics");
addEventListener("hashchange", changePage);
addEventListener("input", changeSearch);
pollDriver();
