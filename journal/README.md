# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Entries describe the code
of their time, and [the docs](../docs/internals/architecture.md) describe today's. An entry's section "Rules and limits" has the thresholds
and special cases that the docs omit. Each bug has one file, with its status, in [the index of bugs](bugs/README.md).

| Subject | Entries |
|---|---|
| Partitioning and exchanges | [routing-keys](routing-keys.md), [shuffle-format](shuffle-format.md), [merge-levels](merge-levels.md), [exchange-pricing](exchange-pricing.md), [open-price](open-price.md), [exchange-groups](exchange-groups.md), [exchange-on-machines](exchange-on-machines.md) ([raw results](exchange-on-machines.jsonl)), [hot-key-filter](hot-key-filter.md), [skew-and-memory](skew-and-memory.md), [references-to-wide-values](references-to-wide-values.md), [bucketed-outputs](bucketed-outputs.md), [first-opens](first-opens.md), [exchange-bundles](exchange-bundles.md), [memory-fallback](memory-fallback.md) |
| Planning | [planner-front-end](planner-front-end.md), [duckdb-boundary](duckdb-boundary.md), [sampled-estimates](sampled-estimates.md), [fallback-plans](fallback-plans.md), [join-strategy](join-strategy.md), [subqueries](subqueries.md), [order-and-ties](order-and-ties.md), [late-materialization](late-materialization.md), [column-lineage](column-lineage.md), [text-calls](text-calls.md), [several-outputs](several-outputs.md), [recipes](recipes.md), [stored-text](stored-text.md), [planning-growth](planning-growth.md), [variable-check](variable-check.md) |
| Input files | [sources](sources.md), [input-watermark](input-watermark.md), [file-catalog](file-catalog.md), [small-inputs](small-inputs.md), [bad-files](bad-files.md), [object-stores](object-stores.md) |
| CSV, JSON and dirty input | [csv-grammar](csv-grammar.md), [csv-casts](csv-casts.md), [json-schema](json-schema.md), [unchecked-inputs](unchecked-inputs.md), [dirty-input](dirty-input.md), [text-input-checks](text-input-checks.md) |
| Reading and writing Parquet | [fetch-stage](fetch-stage.md), [per-column-data-path](per-column-data-path.md), [parquet-sink](parquet-sink.md), [text-pages](text-pages.md), [page-selection](page-selection.md), [wide-rows](wide-rows.md), [fixed-costs](fixed-costs.md) |
| Outputs | [output-file-sizes](output-file-sizes.md), [partitioned-output](partitioned-output.md), [shards](shards.md), [fixed-shard-plans](fixed-shard-plans.md) |
| Commit | [commit-protocol](commit-protocol.md), [compare-and-swap](compare-and-swap.md), [job-index](job-index.md), [commit-tickets](commit-tickets.md), [recursive-globs](recursive-globs.md), [late-links](late-links.md), [late-drivers](late-drivers.md), [hidden-manifest](hidden-manifest.md), [cleanup](cleanup.md), [local-tickets](local-tickets.md) |
| Job ids and upgrades | [required-job-ids](required-job-ids.md), [repeating-a-run](repeating-a-run.md), [write-identity](write-identity.md), [format-migration](format-migration.md) |
| Delta tables | [refresh](refresh.md), [incremental-plan](incremental-plan.md), [stale-values](stale-values.md), [table-measures](table-measures.md), [table-ageing](table-ageing.md), [table-log](table-log.md), [table-integrity](table-integrity.md) |
| Retained state | [retained-runs](retained-runs.md), [evidence-for-reuse](evidence-for-reuse.md), [next-full-run](next-full-run.md) |
| Python functions | [python-api](python-api.md), [python-functions](python-functions.md), [function-shipping](function-shipping.md), [function-versions](function-versions.md), [package-routing](package-routing.md), [call-stages](call-stages.md), [cached-results](cached-results.md), [file-generators](file-generators.md), [slow-functions](slow-functions.md), [function-error-limit](function-error-limit.md), [capture-time](capture-time.md) |
| Scheduling | [task-sizing](task-sizing.md), [speculation](speculation.md), [slow-writes](slow-writes.md), [prefixes](prefixes.md), [shared-reads](shared-reads.md), [storage-congestion](storage-congestion.md), [bounded-driver](bounded-driver.md), [busy-driver](busy-driver.md), [dispatch](dispatch.md), [input-file-costs](input-file-costs.md), [scheduler-processes](scheduler-processes.md), [large-takeovers](large-takeovers.md), [write-pacing](write-pacing.md), [idle-slots](idle-slots.md) |
| Failures | [lineage-and-recovery](lineage-and-recovery.md), [lost-files](lost-files.md), [storage-errors](storage-errors.md), [deadlines](deadlines.md), [job-crashes](job-crashes.md), [failure-cost](failure-cost.md) |
| Processes | [control-plane](control-plane.md), [worker-processes](worker-processes.md), [command-start-up](command-start-up.md), [web-ui](web-ui.md) |
| Checks in a job | [row-ledger](row-ledger.md), [read-back](read-back.md), [verify-on-cluster](verify-on-cluster.md) |
| Testing | [simulator](simulator.md), [history-check](history-check.md), [earlier-history-checks](earlier-history-checks.md), [fuzzing](fuzzing.md), [catalog-fuzzing](catalog-fuzzing.md), [planted-faults](planted-faults.md), [restored-checks](restored-checks.md) |
| Audits | [code-audit](code-audit.md), [executor-size](executor-size.md), [planner-audit](planner-audit.md), [suspected-sql-bugs](suspected-sql-bugs.md), [input-and-write-audit](input-and-write-audit.md), [review-caches](review-caches.md), [stale-rows](stale-rows.md) |
| Speed | [main-job-speed](main-job-speed.md), [idle-cores](idle-cores.md), [one-machine-breakdown](one-machine-breakdown.md), [huge-pages](huge-pages.md), [full-run-speed](full-run-speed.md), [other-jobs](other-jobs.md), [task-overhead](task-overhead.md), [storage-latency](storage-latency.md), [metadata-operations](metadata-operations.md), [machine-scaling](machine-scaling.md), [time-breakdown](time-breakdown.md), [refresh-speed](refresh-speed.md), [refresh-at-scale](refresh-at-scale.md), [durable-scale](durable-scale.md), [metadata-changes](metadata-changes.md), [submission-round-trips](submission-round-trips.md), [sustained-load](sustained-load.md) |
| Figures of releases | [cost-of-removing-causes](cost-of-removing-causes.md), [cost-of-fixes](cost-of-fixes.md), [cost-of-deleting-guesses](cost-of-deleting-guesses.md), [final-figures](final-figures.md), [unrepeated-measurements](unrepeated-measurements.md), [release-comparison](release-comparison.md), [earlier-measurements](earlier-measurements.md) |

These decisions replaced earlier mechanisms, so read them before the older entries of their subject.

| Decision | Replaced |
|---|---|
| [Appends and updates in place need a job id](required-job-ids.md) | Recognizing the retry of an unnamed write, and planning an earlier release's job again |
| [A commit is a compare-and-swap](compare-and-swap.md) | Replacing whatever the path held, and searching for a moved output |
| [One version for a file, and a watermark](input-watermark.md) | Six types for a version, and listings that relied on directories' times |
| [One CSV grammar](csv-grammar.md) and [one JSON schema](json-schema.md) | Detection in each task |
| [Local modules are shipped as source](function-shipping.md) | A pickled copy of them for each function |
| [A sharded job has fixed tasks](fixed-shard-plans.md) | Shards that depended on options and task memory |
| [A script's tables are subplans of one plan](script-tables.md) | One job for each step, chained on the client |
| [Text outputs are sequences of frames](text-outputs.md) | An export on the client, on one machine |
| [A recursion appends task sets to its job](recursion.md) | A loop on the client, with two jobs for each round |
| [A script reaches only listed files](one-way-to-read.md) | DuckDB's own listing after a refusal, and outputs recognized by their spelling |
| [Dependencies come from DuckDB's parser and binder](script-dependencies.md), and [computed variables](computed-variables.md) | Matching tokens, and renaming calls |
| [A table has one total order](table-order.md) | An order for each reader |
| [One conversion of a function's results](result-conversion.md) | A check that left the casts to DuckDB and PyArrow |
| [Every changed variable is sent or refused](function-state.md) | A search for the variables that a function uses |
| [Permits](permits.md) and [revocable S3 requests](revocable-requests.md) | Tickets that a backup could restore, and retracting a late PUT |
| [A MooseFS that does not sync is refused](moosefs-durability-check.md) | A warning in the manual |
