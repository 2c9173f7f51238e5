// The stage graph, the task timeline and the bucket histogram, as SVG.

import { createHtml, createSvg, formatCount, formatDuration, formatSize } from "./elements.js";

const CHART_WIDTH = 1200;
const SKEW_FACTOR = 4;

function truncate(text, length) {
  return text.length > length ? `${text.slice(0, length - 1)}…` : text;
}

// Places each stage one column to the right of its deepest input.
function layOutStages(stages) {
  const stagesByName = new Map(stages.map((stage) => [stage.name, stage]));
  const positions = new Map();
  const rowCounts = [];
  const getPosition = (name) => {
    if (!positions.has(name)) {
      const inputNames = stagesByName.get(name).input_names.filter((inputName) => stagesByName.has(inputName));
      const column = Math.max(-1, ...inputNames.map((inputName) => getPosition(inputName).column)) + 1;
      rowCounts[column] = (rowCounts[column] ?? 0) + 1;
      positions.set(name, { column, row: rowCounts[column] - 1 });
    }
    return positions.get(name);
  };
  for (const stage of stages) getPosition(stage.name);
  return { positions, columnCount: rowCounts.length, rowCount: Math.max(...rowCounts) };
}

export function createStageGraph(stages) {
  const [width, height, columnPitch, rowPitch] = [248, 84, 288, 100];
  const { positions, columnCount, rowCount } = layOutStages(stages);
  const getCorner = (name) => [positions.get(name).column * columnPitch + 1, positions.get(name).row * rowPitch + 1];
  const createEdge = (inputName, name) => {
    const [[inputX, inputY], [x, y]] = [getCorner(inputName), getCorner(name)];
    const [startY, endY] = [inputY + height / 2, y + height / 2];
    // An edge that skips a column runs between two rows, so that it does not appear to enter the stages there.
    const [startX, skipsColumn] = [inputX + width, x - inputX > columnPitch];
    const middleY = skipsColumn ? inputY + (height + rowPitch) / 2 : startY;
    const detour = skipsColumn ? `C${startX + 20},${startY} ${startX + 16},${middleY} ${startX + 40},${middleY}` : "";
    const path = `M${startX},${startY} ${detour} H${x - 40} C${x - 20},${middleY} ${x - 24},${endY} ${x},${endY} m-6,-4 l6,4 l-6,4`;
    return createSvg("path", { class: "edge", d: path });
  };
  const createNode = (stage) => {
    const tasks = `${formatCount(stage.committed_task_count)}/${formatCount(stage.task_count)} tasks`;
    const time = stage.remaining_seconds === null ? formatDuration(stage.wall_seconds) : `${formatDuration(stage.remaining_seconds)} left`;
    return createSvg(
      "g",
      { class: `stage ${stage.state}`, transform: `translate(${getCorner(stage.name)})` },
      createSvg("title", {}, stage.description),
      createSvg("rect", { class: "node", width, height, rx: 6 }),
      createSvg("text", { class: "title", x: 10, y: 19 }, stage.name),
      createSvg("text", { class: "muted", x: 10, y: 37 }, truncate(stage.description, 34)),
      createSvg("rect", { class: "track", x: 10, y: 47, width: width - 20, height: 6 }),
      createSvg("rect", { class: "bar", x: 10, y: 47, width: (width - 20) * stage.progress, height: 6 }),
      createSvg("text", { x: 10, y: 72 }, stage.state === "waiting" ? "waiting" : `${tasks}, ${time}`),
    );
  };
  const edges = stages.map((stage) => stage.input_names.filter((name) => positions.has(name)).map((name) => createEdge(name, stage.name)));
  const size = { width: (columnCount - 1) * columnPitch + width + 2, height: rowCount * rowPitch };
  return createSvg("svg", { id: "stage-graph", ...size }, edges, stages.map(createNode));
}

function classifyAttempt(attempt) {
  return attempt.outcome === "failed" ? "failed" : attempt.kind === "first" ? attempt.outcome : attempt.kind;
}

function isOrdinary(attempt) {
  return ["committed", "running"].includes(classifyAttempt(attempt));
}

// Attempts are sorted by start time. Each takes the first lane that is free, so a lane resembles a slot.
function assignLanes(attempts, now) {
  const laneEnds = [];
  return attempts.map((attempt) => {
    const freeLane = laneEnds.findIndex((end) => end <= attempt.started_at);
    const lane = freeLane < 0 ? laneEnds.length : freeLane;
    laneEnds[lane] = attempt.finished_at ?? now;
    return lane;
  });
}

export function createTimeline(attempts, startedAt, now) {
  const start = attempts[0].started_at;
  const duration = Math.max(0.001, ...attempts.map((attempt) => (attempt.finished_at ?? now) - start));
  const getX = (time) => ((time - start) / duration) * CHART_WIDTH;
  const lanes = assignLanes(attempts, now);
  const laneCount = Math.max(...lanes) + 1;
  const laneHeight = Math.min(16, 420 / laneCount);
  const height = laneCount * laneHeight + 2;
  const createBar = (attempt, index) => {
    const end = attempt.finished_at ?? now;
    const summary = `${attempt.task_id} on ${attempt.worker_id}: ${attempt.kind}, ${attempt.outcome}, ${formatDuration(end - attempt.started_at)}`;
    const geometry = {
      x: getX(attempt.started_at),
      y: lanes[index] * laneHeight,
      width: Math.max(1.5, getX(end) - getX(attempt.started_at) - 1),
      height: Math.max(isOrdinary(attempt) ? 0.5 : 2, laneHeight * 0.85),
    };
    return createSvg("rect", { class: `bar ${classifyAttempt(attempt)}`, ...geometry }, createSvg("title", {}, `${summary}\n${attempt.message}`));
  };
  const createTick = (share) => [
    createSvg("line", { class: "grid", x1: share * CHART_WIDTH, x2: share * CHART_WIDTH, y2: height }),
    createSvg(
      "text",
      { class: "muted", x: share * CHART_WIDTH, y: height + 14, "text-anchor": { 0: "start", 1: "end" }[share] ?? "middle" },
      formatDuration(Math.max(0, start - startedAt) + share * duration),
    ),
  ];
  // Failures, retries and duplicates are drawn last, so that they stay visible among thousands of lanes.
  const bars = attempts.map(createBar);
  const orderedBars = [true, false].map((value) => bars.filter((_, index) => isOrdinary(attempts[index]) === value));
  const classes = ["committed", "running", "retry", "speculative", "superseded", "failed"];
  const attributes = { id: "timeline", class: "fluid", viewBox: `0 0 ${CHART_WIDTH} ${height + 20}` };
  return [
    createHtml("div", { class: "legend" }, classes.map((name) => createHtml("span", { class: name }, name))),
    createSvg("svg", attributes, [0, 0.25, 0.5, 0.75, 1].map(createTick), orderedBars),
  ];
}

export function createBucketChart(buckets) {
  const height = 80;
  const pitch = CHART_WIDTH / buckets.sizes.length;
  const getHeight = (bytes) => (bytes / Math.max(1, buckets.max_bytes)) * height;
  const createBar = (bytes, index) => {
    const geometry = { x: index * pitch, y: height - getHeight(bytes), width: Math.max(1, pitch - 1), height: getHeight(bytes) };
    const firstBucket = Math.floor((index * buckets.bucket_count) / buckets.sizes.length);
    const className = bytes > SKEW_FACTOR * buckets.mean_bytes ? "bar skewed" : "bar running";
    return createSvg("rect", { class: className, ...geometry }, createSvg("title", {}, `from bucket ${firstBucket}: ${formatSize(bytes)}`));
  };
  const meanY = height - getHeight(buckets.mean_bytes);
  return createSvg(
    "svg",
    { class: "buckets fluid", viewBox: `0 -1 ${CHART_WIDTH} ${height + 2}` },
    buckets.sizes.map(createBar),
    createSvg("line", { class: "mean", x2: CHART_WIDTH, y1: meanY, y2: meanY }),
  );
}
