// The parts of a job's page that say what happened to its rows.

import { createFigures, createNote, createSection, createTable, formatCount, formatSize } from "./elements.js";

export const SKEW_ACTIONS = {
  split_by_key: "split by key range",
  divided: "rows divided, other input repeated",
  isolated: "own task, spills to disk",
};

// Returns a title and a text for each way in which the output differs from the query's full result.
export function listWarnings({ skipped_files: skippedFiles, function_error_count: errorCount, sample }) {
  const defects = Object.entries(skippedFiles).map(([path, defect]) => `${path}: ${defect}`);
  const files = sample?.files;
  return [
    defects.length && [`Bad input files skipped: ${formatCount(defects.length)}`, defects.join("\n")],
    errorCount && ["Function errors", `${formatCount(errorCount)} function calls failed and returned NULL.`],
    files && ["The output is a sample", `It comes from ${formatCount(files.file_count)} of the ${formatCount(files.total_file_count)} files of ${files.description}.`],
  ].filter(Boolean);
}

function createTableSection(table) {
  const figures = {
    Version: table.version,
    Rows: formatCount(table.row_count),
    Reused: formatCount(table.reused_row_count),
    Added: formatCount(table.added_row_count),
    Deleted: formatCount(table.deleted_row_count),
    Rewritten: formatCount(table.rewritten_row_count),
  };
  return createSection("Delta table", createFigures(figures), table.note !== "" && createNote(`No row was reused, because ${table.note}.`));
}

export function createOutputSections({ state, table, members }) {
  const columns = [
    ["Output", ([name]) => name, "text"],
    ["Rows", ([, member]) => formatCount(member.row_count), "number"],
    ["Size", ([, member]) => formatSize(member.size_bytes), "number"],
  ];
  const entries = ["failed", "cancelled", "unknown"].includes(state) ? [] : Object.entries(members);
  return [table && createTableSection(table), entries.length > 0 && createSection("Outputs", createTable(columns, entries))];
}

// Relative to the step's first input.
function formatRowChange({ input_row_counts: [inputCount], output_row_count: outputCount }) {
  if (!inputCount || inputCount === outputCount) return "";
  const change = outputCount - inputCount;
  // Only a step that keeps no row may show a loss of 100%.
  const maximumSignificantDigits = outputCount ? Math.max(3, Math.ceil(Math.log10(inputCount / outputCount))) : 3;
  const share = Math.abs(change / inputCount).toLocaleString("en-US", { style: "percent", maximumSignificantDigits });
  return `${change > 0 ? "+" : "−"}${formatCount(Math.abs(change))} (${share})`;
}

export function createStepsSection({ stages, reused_file_count: reusedFileCount }) {
  const steps = stages.flatMap((stage) => stage.steps.map((step, index) => ({ ...step, stageName: index ? "" : stage.name })));
  const columns = [
    ["Stage", (step) => step.stageName],
    ["Step", (step) => step.name, "text"],
    ["Rows in", (step) => step.input_row_counts.map(formatCount).join(" + "), "number"],
    ["Rows out", (step) => formatCount(step.output_row_count), "number"],
    ["Change", formatRowChange, "number"],
  ];
  return steps.length > 0 && createSection(
    "Rows by step",
    createTable(columns, steps),
    stages.some((stage) => stage.kind === "query" && stage.state !== "complete") && createNote("Only complete stages are listed."),
    reusedFileCount > 0 && createNote(`The scans do not count ${formatCount(reusedFileCount)} files whose rows an earlier job retained. A "reuse" step has their totals.`),
  );
}

// values is by stage name and routing key.
export function createHotKeysSection({ stages, reused_file_count: reusedFileCount }, values) {
  const keys = stages.flatMap((stage) => stage.hot_keys.map((key) => ({ ...key, stageName: stage.name, value: values[stage.name]?.[key.routing_key] })));
  const describeHandling = (key) => {
    const actions = stages.flatMap((stage) =>
      (stage.buckets?.skew_actions ?? [])
        .filter((skew) => skew.kind === "hot_key" && skew.index === key.routing_key)
        .map((skew) => `${stage.name}: ${SKEW_ACTIONS[skew.action]}`),
    );
    if (key.dropped_row_count) actions.unshift(`reduced to ${formatCount(key.row_count - key.dropped_row_count)} before the exchange`);
    return actions.join("; ") || "none";
  };
  const columns = [
    ["Stage", (key) => key.stageName],
    ["Key", (key) => key.column_names.join(", "), "text"],
    ["Value", (key) => key.value ?? `hash ${key.routing_key.toString(16).padStart(8, "0")}`, "text"],
    ["Rows", (key) => formatCount(key.row_count), "number"],
    ["Handling", describeHandling, "text"],
  ];
  const note = keys.some((key) => !key.value) && createNote("The job's owner can see the values with: partita status JOB_ID");
  const reuseNote = reusedFileCount > 0 && createNote(`The scans do not count the keys of ${formatCount(reusedFileCount)} files whose rows an earlier job retained.`);
  return (keys.length > 0 || reuseNote) && createSection("Hot keys", keys.length > 0 && createTable(columns, keys), note, reuseNote);
}
