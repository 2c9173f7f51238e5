# Bugs

Each file has a bug's cause, fix and status. [The known issues](../../README.md#known-issues) list those that are open.

- [A process could take a network mount for a local disk for its lifetime](bug-absent-mount-cached.md)
- [`wait` and `cancel` exited with 5 for ever after a bucket's deletion or a move of the storage](bug-absent-ticket-hid-outcome.md)
- [An access ACL exposed the secret to the owning group](bug-access-acl.md)
- [A retried append was applied twice if its function used a pydantic model](bug-addresses-in-code-digest.md)
- [The advice to an append that lost a race could not work](bug-advice-after-append-conflict.md)
- [`string_agg` above a small global window ran out of memory](bug-aggregate-above-small-window.md)
- [An import through an alias, exec or resolve_name did not end reuse](bug-aliased-import-is-stale.md)
- [An Arrow result of the wrong type became NULL](bug-arrow-result-becomes-null.md)
- [map_batches committed NULL for names that differ only in case](bug-batch-schema-case-variants.md)
- [A bind mount skipped the durability check](bug-bind-mount-skips-durability-check.md)
- [A yes/no column was taken for country codes](bug-boolean-named-like-a-code.md)
- [The recomputation of a lost chunk blocked on its bundle](bug-bundle-blocks-recomputation.md)
- [An open file stopped the cleanup on NFS](bug-busy-nfs-files.md)
- [A published job ended as unknown on full storage](bug-cache-timeout-on-full-storage.md)
- [A function's calls had the worker's directory and arguments (partly open)](bug-call-context.md)
- [A cancellation in an older backup missed a later ticket](bug-cancel-missed-later-ticket.md)
- [A job could not be cancelled on a full MooseFS](bug-cancel-on-full-moosefs.md)
- [A finished local job blocked its output path](bug-cancelled-local-job-blocks-path.md)
- [The uploads of a cancelled job stayed in S3](bug-cancelled-s3-uploads-stayed.md)
- [Columns whose names differ only in case were swapped](bug-case-variant-columns.md)
- [An invalid value fails a job although a join discards its row (open)](bug-cast-below-join-filter.md)
- [A chain of 80 cleaning steps was refused](bug-chained-ctes-refused.md)
- [A rollback had no effect on a version with a checkpoint](bug-checkpoint-keeps-discarded-version.md)
- [A checkpoint without statistics failed every refresh](bug-checkpoint-without-statistics.md)
- [Checks that missed their fault](bug-checks-that-missed-their-fault.md)
- [A function could not terminate its child processes](bug-children-ignore-sigterm.md)
- [A registry of classes held each class twice](bug-class-registry-duplicated.md)
- [Planning a chain of cleaning steps seemed to hang](bug-cleaning-steps-planning-time.md)
- [A job's cleanup made the next job's input count as changed](bug-cleanup-prevents-reuse.md)
- [The options of a Click command were sent with a function](bug-click-context-sent.md)
- [A program's memory grew with each job](bug-client-grows-with-each-job.md)
- [A newer client's `resume` broke an older cluster](bug-client-of-another-version.md)
- [A damaged spill file changed a variable](bug-client-spill.md)
- [A client gave up on a job that its driver was right to continue](bug-client-stall-timer.md)
- [Registering a function froze the program's own methods](bug-client-unpickles-functions.md)
- [Waiting clients took all of a driver's descriptors](bug-clients-exhaust-driver-descriptors.md)
- [`cluster start` lost its options or its nodes on full storage](bug-cluster-start-on-full-storage.md)
- [Every job stalled if the cluster's user only owned the shared storage directory](bug-cluster-user-outside-group.md)
- [A refresh kept old results after an edit that the code digest omitted](bug-code-digest-omits-edits.md)
- [A column named row_number escaped the size limit of one task](bug-column-named-like-sort-key.md)
- [An I/O error at `commit-directory` exited with 70](bug-commit-directory-exit-code.md)
- [Each retry of a commit left a prepared lock](bug-commit-retries-leave-locks.md)
- [The compaction tasks survived a recomputation of the last stage](bug-compaction-layout-after-recomputation.md)
- [A comprehension called a function on the elements that its filter rejects](bug-comprehension-filter-ignored.md)
- [Ten small gzip CSV files exhausted a task of 1 GB](bug-compressed-csv-memory.md)
- [A truncated `x.csv.zst.tmp` was not verified](bug-compression-suffix.md)
- [A driver crashed while it loaded several jobs at its start](bug-concurrent-first-decode.md)
- [Workers created a native object from the default configuration](bug-configuration-before-import.md)
- [A call that DuckDB evaluates while binding had no timeout](bug-constant-call-timeout.md)
- [With ignore_errors, a term that constants make true dropped a row that DuckDB keeps](bug-constant-term-drops-csv-row.md)
- [An instance that its class reaches was built without `__new__` or `__init__`](bug-constructor-skipped.md)
- [An unnamed overwrite continued a job that had already committed](bug-continued-restored-job.md)
- [An unnamed overwrite succeeded without writing](bug-continued-unknown-job.md)
- [A damaged list page that PyArrow rejects was committed with other values](bug-contradictory-list-levels.md)
- [A copy of the storage directory removed committed uploads](bug-copy-removed-committed-uploads.md)
- [A correlated `ORDER BY ... LIMIT` lost its order](bug-correlated-limit-order.md)
- [A window in a correlated subquery lost the order below it](bug-correlated-window-order.md)
- [A job that killed its scheduler at dispatch crashed drivers without a limit](bug-crash-after-recovery-not-counted.md)
- [The parents of an output ignored the submitter's umask](bug-created-parents-umask.md)
- [A cast of a CSV column was wrong beside a list aggregate of a hive key](bug-csv-cast-beside-list-aggregate.md)
- [The `columns` option disabled the check of CSV guesses](bug-csv-columns-guess.md)
- [Comment lines above a CSV header dropped the first rows](bug-csv-comments-and-skip.md)
- [The first CSV file's dialect dropped rows of later files](bug-csv-inherited-dialect.md)
- [The checks of CSV guesses called intact files bad](bug-csv-intact-lists.md)
- [`strict_mode = false` deleted apostrophes from quoted values](bug-csv-lenient-escape.md)
- [Under lenient options, a title or comment became the header](bug-csv-lenient-header.md)
- [Under lenient options, one malformed quote dropped the rows after it](bug-csv-malformed-quotes.md)
- [A numeric column disabled the check of title and header](bug-csv-numeric-column-guess.md)
- [`null_padding` with `strict_mode = false` raised IndexError](bug-csv-padded-sample.md)
- [One irregular line made a CSV table a single column](bug-csv-single-column.md)
- [With `comment` stated, a `skip` that counted comment lines dropped rows](bug-csv-stated-skip.md)
- [Under ignore_errors, a title with a delimiter dropped all rows](bug-csv-title-field-count.md)
- [A tree with sets of children failed to load](bug-cyclic-keys-refused.md)
- [A damaged huge page is reported as a lack of memory (open)](bug-damaged-huge-page-out-of-memory.md)
- [Refreshes, checkpoints and vacuum trusted a damaged log](bug-damaged-log-is-reused.md)
- [`verify` passed a damaged log, and `vacuum` deleted live files](bug-damaged-log-unnoticed.md)
- [The commit accepts an output file with a damaged page (open for large outputs)](bug-damaged-output-page.md)
- [One flipped bit made the driver ignore a job](bug-damaged-record-version.md)
- [A database that a module opens at import was not part of the identity](bug-database-at-import-is-stale.md)
- [A dataset had the columns of other files than its job read](bug-dataset-columns.md)
- [A dataset's relative path followed a later chdir](bug-dataset-follows-chdir.md)
- [to_arrow and map_batches hid the input from the job's checks](bug-dataset-hides-input-checks.md)
- [Month-first dates were read day-first in some files](bug-date-orders.md)
- [A date from a TIME function became midnight](bug-date-result-becomes-midnight.md)
- [A datetime was rejected for a timestamp in seconds, milliseconds or nanoseconds](bug-datetime-for-timestamp-unit.md)
- [Decorators of cachetools, toolz and pydantic prevented storing a function](bug-decorator-objects-refused.md)
- [An append repeats the unchanged branch of a deduplicated union](bug-deduplicated-union-appended-twice.md)
- [A default ACL overrode the submitter's umask](bug-default-acl-umask.md)
- [A macro in a DEFAULT failed the check of a table variable](bug-default-fails-variable-check.md)
- [A DEFAULT read a column of the inserted rows](bug-default-reads-column.md)
- [The driver's check of a bad input file had no deadline](bug-defect-check-without-deadline.md)
- [`--max-deleted-rows` took a second update in place for the deletion of all rows](bug-deletion-limit-without-reuse.md)
- [Two parts of the Delta protocol were read too literally](bug-delta-paths-and-type-changes.md)
- [Several denied requests made the outcome of a commit unknown](bug-denied-commit-became-unknown.md)
- [A dictionary page larger than a task's memory failed the job](bug-dictionary-page-memory.md)
- [A directory omitted compressed and upper-case files](bug-directory-extensions.md)
- [A glob of directories reported an output's file as missing](bug-directory-glob-misses-file.md)
- [Two permission fixes granted too much](bug-directory-owners.md)
- [A directory read converted copies of its files](bug-directory-reads-copies.md)
- [Erased rows stayed in the files of discarded versions](bug-discarded-versions-keep-erased-rows.md)
- [A diverged copy beside a moved table turns a commit into a failure](bug-diverged-table-copy.md)
- [The parts of a divided hot key saw different rows on the other side of a join](bug-divided-key-repeats-other-side.md)
- [No standby replaced a driver that could not write](bug-driver-cannot-write.md)
- [No standby replaced a driver that only workers could not reach](bug-driver-unreachable-for-workers.md)
- [A recursion with an empty anchor returned wrong rows](bug-empty-anchor.md)
- [A map_batches filter failed when a batch kept no row](bug-empty-batch-without-columns.md)
- [Empty and header-only CSV files failed jobs](bug-empty-csv-files.md)
- [A union lost the columns of an empty partitioned output](bug-empty-output-columns.md)
- [One empty output hid the hive keys of all others](bug-empty-partitioned-output.md)
- [An empty row group failed a job under `union_by_name` or `delta_scan`](bug-empty-row-group-unread.md)
- [An empty secret admitted any peer](bug-empty-secret.md)
- [Two equal datasets in one query had one name](bug-equal-datasets-share-alias.md)
- [Two local runs on machines with one host name share a storage directory (open)](bug-equal-host-names.md)
- [Erased partition values stay in a table's log (open)](bug-erased-values-in-log.md)
- [`on_error="null"` misjudged two kinds of error](bug-error-classification.md)
- [The error of a refused task commit quoted the whole record](bug-error-quotes-inline-record.md)
- [An exact result of a large integer failed the job](bug-exact-large-integer-fails.md)
- [A storage directory that is restored or exchanged](bug-exchanged-storage-directory.md)
- [A dangling link in an excluded partition failed planning](bug-excluded-dangling-link.md)
- [Jobs opened partitions that their filter excludes](bug-excluded-partitions-opened.md)
- [An executor gave one job the model, class or function of another](bug-executor-serves-two-jobs.md)
- [A command exited with 2 instead of 5 during a remount](bug-exit-code-during-remount.md)
- [`Dataset.explain` denied a cache that the job used](bug-explain-omits-cache.md)
- [Planning time doubled with each join](bug-exponential-join-planning.md)
- [Planning took exponential time if CTEs redefined a column named `key`](bug-exponential-step-names.md)
- [A module that only workers can import hid its files](bug-failed-lazy-import-is-stale.md)
- [A switch for a hot key failed the job's calendar](bug-fallback-distributes-calendar.md)
- [A submission did not return after a plot](bug-figure-blocks-submission.md)
- [A function's thread could not open the function's files](bug-file-path-in-thread.md)
- [A use of fsspec ended reuse in every run](bug-file-system-token-ends-reuse.md)
- [An update of an absent output had no precondition](bug-first-in-place-update.md)
- [The first update of a text output deleted the rows of another job](bug-first-text-update.md)
- [A forced fetch exchanged the range boundaries with every row](bug-forced-fetch-hang.md)
- [Cleanup deleted other programs' files](bug-foreign-files-deleted.md)
- [A wait in fsync made tasks smaller](bug-fsync-wait-splits-tasks.md)
- [A full join failed again on an invalid key beside an empty side](bug-full-join-key-unguarded.md)
- [Each fallback on a full MooseFS waited for two minutes](bug-full-moosefs-delays-fallbacks.md)
- [A task that filled the spill disk was never split](bug-full-spill-disk-never-split.md)
- [Full storage stopped the removal of the trash](bug-full-storage-blocks-removal.md)
- [Two commands failed on a full file system](bug-full-storage-commands.md)
- [A changed function was reported as the committed job of 0.5.0](bug-function-ignored-after-upgrade.md)
- [A Python function replaced DuckDB's `hash`](bug-function-named-hash.md)
- [A scalar function received timestamps in the worker's time zone](bug-function-time-zone.md)
- [Every local user could read a function's variables](bug-function-variables-readable.md)
- [`gc` wrote records that the running cluster could not read](bug-gc-of-another-version.md)
- [Without a free inode, gc freed nothing](bug-gc-without-inodes.md)
- [The second retry with a generated job id published an unknown job again](bug-generated-id-unknown-outcome.md)
- [A generator took a `.gz` file of 0 bytes for one without rows](bug-generator-accepts-empty-archive.md)
- [The generator of `read_files` lacked the decimal context](bug-generator-decimal-context.md)
- [A refresh reused results after a module's glob had changed](bug-glob-at-import-is-stale.md)
- [A glob omitted the target of an earlier COPY](bug-glob-covers-earlier-copy.md)
- [A recursive glob failed while other jobs ran](bug-glob-enters-job-directories.md)
- [A glob omitted an output that is named like a file](bug-glob-omits-output.md)
- [Another program's glob omitted an output during `--overwrite`](bug-glob-omits-replaced-output.md)
- [A file pattern over a Delta table committed a part of its rows](bug-glob-over-table.md)
- [Another program's glob read a replaced output of several `COPY` statements](bug-glob-read-replaced-member.md)
- [A glob read both an output and its linked input](bug-glob-reads-linked-input.md)
- [A glob read part of an output that it matched by name](bug-glob-reads-part-of-output.md)
- [A recursive glob over a table returned wrong rows](bug-glob-reads-table.md)
- [An unrelated `glob()` made a reader refuse its explicit path](bug-glob-refuses-explicit-path.md)
- [An interrupted overwrite's guard survives its retry](bug-guard-after-unknown-outcome.md)
- [The removal of a guard directory deleted other programs' files](bug-guard-removal-deletes-foreign-file.md)
- [A hard-link snapshot committed a refused table version](bug-hard-link-snapshot.md)
- [The check of imports ended the reuse of ordinary functions](bug-harmless-import-ends-reuse.md)
- [A compaction's held files left a later shuffle too few descriptors](bug-held-descriptors.md)
- [A cached failed lookup makes a committed task run again (partly open)](bug-hidden-task-record.md)
- [A hive key changed with its detected type](bug-hive-key-changed.md)
- [A host name made a package a requirement of the workers](bug-host-name-names-plugin.md)
- [The file of hot-key values has mode 620](bug-hot-key-file-mode.md)
- [A median of a hot key, or of a small input, exhausted a worker's memory](bug-hot-key-median-out-of-memory.md)
- [An erased URL stayed in the job history as a hot key](bug-hot-key-survives-erasure.md)
- [A window over a hot key of wide rows exhausted the task's memory](bug-hot-key-window.md)
- [A text file's integer was rounded beside a UBIGINT column](bug-hugeint-beside-ubigint.md)
- [Unsigned 64-bit ids of a text file were written as DOUBLE](bug-hugeint-output-rounded.md)
- [A hung chunkserver replaced the cause of a failure](bug-hung-chunkserver-hid-failure.md)
- [A hung mount with an output's former inputs delays a job](bug-hung-input-mount.md)
- [Idle connections used up the driver's descriptors](bug-idle-connections.md)
- [With ignore_errors, a join with an input of one column was refused](bug-ignore-errors-beside-one-column.md)
- [A row that DuckDB drops under ignore_errors was kept](bug-ignored-errors-unused-column.md)
- [A module could no longer load its own class from a pickle that names `__main__`](bug-importable-class-refused-in-pickle.md)
- [A dangling link in place of an included partition was skipped](bug-included-dangling-link.md)
- [A function's reads on a worker whose directory differs from the program's](bug-incomplete-directory-reads.md)
- [An indirect import did not end reuse](bug-indirect-import-is-stale.md)
- [Several results were changed by a cast](bug-inexact-result-casts.md)
- [`mad` and `quantile_cont` failed on an infinite time](bug-infinite-time-quantiles.md)
- [A job that exhausted an inode quota could not end](bug-inode-quota-blocks-cancel.md)
- [An input column replaced the origin of a table's rows](bug-input-column-hides-row-group-id.md)
- [The readers of one job saw different moments](bug-inputs-at-different-moments.md)
- [INSERT ... VALUES lost its order, or was refused for a random value](bug-inserted-values-rewritten.md)
- [Stored code and a worker's module had separate global variables](bug-installed-module-globals.md)
- [The environment, random generators and sentinels were copied into a job](bug-installed-objects-copied.md)
- [A stored set found none of its instances](bug-instance-keys-lost.md)
- [Writing a list of 8-bit integers stalled the job](bug-int8-list-stall.md)
- [The content check called intact CSV files bad](bug-intact-csv-check.md)
- [The diagnosis of a failed task called intact files bad](bug-intact-file-probe.md)
- [An interrupted local run undid a later commit, or reported an absent output](bug-interrupted-local-publication.md)
- [A local job ran on after Ctrl-C](bug-interrupted-submission-commits.md)
- [Each job with `wait=False` held a socket](bug-job-handles-hold-connections.md)
- [A job id was taken for a retry although its relative paths named other files](bug-job-id-in-another-directory.md)
- [A committed id missed the rows that a smaller deletion vector restored](bug-job-id-misses-restored-rows.md)
- [`partita_jobs` omitted a job that a new driver only published](bug-job-metric-after-takeover.md)
- [Six wrong figures on a job's page](bug-job-page-figures.md)
- [A new job waited for the whole trash](bug-job-waits-for-trash.md)
- [An invalid join key failed a job although the other side was empty](bug-join-key-with-empty-side.md)
- [A cluster's planner crashed on a join, a text filter and a deduplication](bug-join-reduction-below-broadcast.md)
- [An import of a joined or relative name did not end reuse](bug-joined-import-is-stale.md)
- [`--json` printed invalid JSON](bug-json-escapes.md)
- [JSON timestamps of mixed formats differ from DuckDB](bug-json-timestamp-formats.md)
- [`records = false` failed on a key named `json`](bug-json-whole-value-key.md)
- [Readers opened each large exchange file instead of its bundle](bug-large-exchange-files-bypass-bundles.md)
- [A list variable of 150,000 elements cost 12 s](bug-large-list-variable.md)
- [Above 5,000 files, a switched link lost rows](bug-large-listing-versions.md)
- [A large map in a variable exhausted the memory of its check](bug-large-map-exhausts-variable-check.md)
- [Results beyond two limits of PyArrow failed the job](bug-large-result-batch.md)
- [Some large pages of long text were decoded whole](bug-large-text-pages-out-of-memory.md)
- [A job ran out of memory although an idle worker had enough](bug-larger-worker-never-tried.md)
- [A paused cleanup removed the directory of a new job](bug-late-cleanup.md)
- [The modification time of a committed file changed](bug-late-modification-time.md)
- [A delayed guard file reached a table that was created again](bug-late-s3-guards.md)
- [Requests of an ended job changed a new table in S3](bug-late-s3-requests.md)
- [A task committed the rows of an input that was being overwritten](bug-late-write-report.md)
- [A statement saw the names of later statements](bug-later-name-changes-statement.md)
- [A subquery's `ORDER BY` did not pass `unnest` in `FROM`](bug-lateral-unnest-loses-order.md)
- [A module that a function imports in its body lacked its files](bug-lazy-import-omits-files.md)
- [Differences between imports refused functions that use PyTorch](bug-library-import-differences.md)
- [The comparison of packages omitted some settings (partly open)](bug-library-setting-omitted.md)
- [The comparison of packages refused ordinary programs](bug-library-state-refusals.md)
- [An overwrite never ended if its output became a symbolic link loop](bug-link-loop-blocks-overwrite.md)
- [A list result was converted under an inferred type](bug-list-result-type-inferred.md)
- [A loader that an import calls kept the worker's environment value](bug-loader-at-import-environment.md)
- [A local retry did not wait for the cache timeout](bug-local-cache-timeout.md)
- [Local and installed modules were mistaken for each other](bug-local-module-detection.md)
- [Repeating a committed local job replaced a later job's output](bug-local-retry-replaces-later-output.md)
- [A local job exited with 4 although nobody had cancelled it](bug-local-run-cancels-other-job.md)
- [A local run failed on the commit that it had just published](bug-local-run-conflicts-with-killed-run.md)
- [A local run served another user's storage directory](bug-local-storage-of-another-user.md)
- [A local run served other jobs after `chmod` on its storage directory](bug-local-storage-opened-during-run.md)
- [chmod -R or chown -R blocked local runs, or doubled an append](bug-local-storage-permission-change.md)
- [A log line blocked the driver on a hung mount](bug-log-blocks-driver.md)
- [Long chains were refused with several outputs or several files](bug-long-chains-refused-beside-outputs-or-files.md)
- [DISTINCT and a small LIMIT failed on documents of 100 kB](bug-long-documents-out-of-memory.md)
- [A very long line at the end of a CSV file was dropped](bug-long-last-csv-line.md)
- [An intact file from `zstd --long=31` was reported as damaged](bug-long-zstd-window.md)
- [A lost footer in an excluded partition failed planning](bug-lost-footer-in-sample.md)
- [One lost record disabled gc, status or cluster start](bug-lost-record-disables-commands.md)
- [One job's lost records failed `status` and every unnamed `run`](bug-lost-records-block-runs.md)
- [A job without its staged directory could not end on a full disk](bug-lost-staging-on-full-disk.md)
- [`partita sql` crashed on `nan` in a JSON value](bug-lower-case-nan.md)
- [A macro parameter named user selected another file](bug-macro-parameter-in-path.md)
- [A macro with a parameter named `query` could not set a variable](bug-macro-parameter-named-query.md)
- [`mad` of a `DECIMAL(18, s)` had other last digits than in DuckDB](bug-mad-of-short-decimals.md)
- [deltalake hangs on a table with many deletion vectors (documented)](bug-many-deletion-vectors.md)
- [A filter of 2,000 terms exhausted a task's memory](bug-many-filter-terms-out-of-memory.md)
- [200 outputs were planned in 170 s](bug-many-outputs-planning-time.md)
- [`map_batches` changed VARIANT, UNION and long INTERVAL values](bug-map-batches-changes-values.md)
- [A map with the keys `key` and `value` was misread](bug-map-with-key-and-value.md)
- [`verify` ignored the manifests of an output's members](bug-member-manifest-unverified.md)
- [A second output changed the random values of a shared subquery](bug-merged-reader-pruning.md)
- [A migrated first in-place update replaced another job's rows](bug-migrated-first-update.md)
- [A migrated overwrite deleted other outputs](bug-migrated-overwrite-members.md)
- [A migrated overwrite makes another job's outcome unknown](bug-migrated-overwrite-omits-job.md)
- [A job with --sample-files failed its migration after a file was added](bug-migrated-sample.md)
- [A migrated update that read its output through file links replaced another job's rows](bug-migrated-update-through-links.md)
- [A migration lost the working and home directories](bug-migration-directories.md)
- [A migration imported modules from the driver's working directory](bug-migration-imports-working-directory.md)
- [A migration resolved some relative paths wrongly](bug-migration-relative-paths.md)
- [A migrated job rejected a restored input file](bug-migration-restored-file.md)
- [A migration took the schema from later files](bug-migration-schema.md)
- [A migration computed variables under later settings](bug-migration-settings.md)
- [Stopping a driver during a migration failed the job](bug-migration-signal.md)
- [Unnamed retries that were refused, applied twice or reported wrongly](bug-misjudged-retries.md)
- [Nine reports of the web UI and of `status` misled](bug-misleading-reports.md)
- [Workers lacked a loguru level of the main program](bug-missing-loguru-levels.md)
- [A missing model file became NULL in every row](bug-missing-model-becomes-null.md)
- [A missing mount made a client take a job for removed](bug-missing-mount-hides-job.md)
- [A misspelled --var name was ignored](bug-misspelled-variable.md)
- [Durations of different units were merged](bug-mixed-duration-units.md)
- [The field defaults of a module's pydantic or msgspec model were neither hashed nor compared](bug-model-defaults-not-compared.md)
- [Assignments to a module's attributes were lost, and new subclasses were not listed](bug-module-attributes-and-new-subclasses.md)
- [A local module and its functions had separate global variables](bug-module-globals-split.md)
- [Two limits that remain: MooseFS's defaults, and readers that skip invalid files](bug-moosefs-durability-and-staged-files.md)
- [A MooseFS with its own fsname skipped the durability check](bug-moosefs-fsname-skips-check.md)
- [A MooseFS snapshot kept a ticket valid](bug-moosefs-snapshot-revived-job.md)
- [A valid CSV file of multi-line text was called unusable](bug-multiline-csv.md)
- [A named tuple's fields were swapped, and two valid functions failed](bug-named-tuple-and-row-errors.md)
- [A named tuple whose method named an instance failed to load](bug-named-tuple-constant.md)
- [An Arrow function received a UHUGEINT as a negative number](bug-negative-uhugeint-argument.md)
- [The night test's events depended on its temporary paths](bug-night-test-events.md)
- [A nightly retention filter was refused after its first night](bug-nightly-retention-refused.md)
- [A nightly in-place update ignored new rows](bug-nightly-update-refused.md)
- [Commands crashed without Python's UTF-8 mode](bug-non-utf8-locale.md)
- [A NULL array made the output unreadable for PyArrow](bug-null-array-output.md)
- [A full join with many NULL keys on both sides ran out of memory](bug-null-keys-in-full-join.md)
- [A row that is longer than the header failed a job under `null_padding`](bug-null-padding-long-row.md)
- [The union field of a NULL struct was not NULL](bug-null-struct-union-field.md)
- [A scalar function could not return a NumPy number](bug-numpy-scalar-result.md)
- [One slow attempt split a whole stage](bug-one-slow-attempt-splits-stage.md)
- [Two commands failed after a change of the user or umask](bug-other-umask-or-user.md)
- [A second mount hid an update in place](bug-output-behind-second-mount.md)
- [A repeated job id misjudged copies of an output's files](bug-output-copy-misjudges-id.md)
- [An output below `state/` was evicted](bug-output-in-state-directory.md)
- [An output inside a Delta table was accepted](bug-output-inside-table.md)
- [A failed overwrite left a committed output in its backup directory](bug-output-left-in-backup.md)
- [A retry with one more file doubled rows if its first command seemed to have succeeded](bug-overlapping-append-after-report.md)
- [A retried append with a model filter, an aggregate or the clock doubled rows](bug-overlapping-append-exemptions.md)
- [The check for repeated rows refused ordinary appends, and missed two retries](bug-overlapping-append-regressions.md)
- [Retries with partly changed input or code](bug-overlapping-retries.md)
- [An overwrite did not record a job that committed just before its rename](bug-overwrite-omits-concurrent-job.md)
- [A concurrent overwrite was reported as a damaged output](bug-overwrite-reported-as-damage.md)
- [An import in a function's body was refused for an assignment of its own package](bug-package-assignment-refused.md)
- [A job could mix two builds of one package version](bug-package-builds-mixed.md)
- [Workers lacked a change to a package or to the standard library](bug-package-change-not-sent.md)
- [A union of int64 and uint64 Parquet columns was rounded](bug-parquet-union-hugeint.md)
- [`hive_types` for one key turned off the check of the others](bug-partial-hive-types.md)
- [A glob over one partition skipped the manifests](bug-partition-glob-manifests.md)
- [A table was created that no refresh could copy rows from](bug-partition-name-fails-refresh.md)
- [The partitioned `mad` and `quantile_cont` differed from DuckDB at the limits of two types](bug-partitioned-quantiles-at-type-limits.md)
- [A paused subprocess of the driver held jobs in their commit](bug-paused-subprocess.md)
- [A paused worker blocked the writes of another](bug-paused-write-slots.md)
- [The refusal after chmod -R told the next batch to use an earlier job's id](bug-permission-change-advice.md)
- [A table variable's placeholder changed the cast of a CSV column, for any value](bug-placeholder-changes-csv-cast.md)
- [Unfinished jobs of 0.5.0 would keep its wrong plans](bug-plans-of-last-release.md)
- [Workers lacked the setting of a plugin](bug-plugin-setting-not-sent.md)
- [Rows beyond number 2^32 of a file took the positions of the next file](bug-position-overflow.md)
- [A refresh failed for good after a prefix and the loss of a retained run](bug-prefix-of-a-group.md)
- [Another user could not restart a cluster that was started with umask 077](bug-private-node-records.md)
- [A job with umask 077 failed without naming the cause](bug-private-umask-message.md)
- [pydantic, loguru and pyahocorasick gave a function a new identity in each run](bug-process-values-in-identity.md)
- [A job never ended if the disk filled after its commit intent](bug-publication-on-full-disk.md)
- [A concurrent job published a retained run after a purge](bug-purged-run-published-again.md)
- [The time of a CUBE grew with the square of its sets](bug-quadratic-grouping-sets.md)
- [`partita sql` crashed on full storage](bug-query-crashes-on-full-storage.md)
- [The string of `query()` read a file instead of the CTE with its name](bug-query-string-ignores-cte.md)
- [`query_table([...], 'false')` matched columns by name](bug-query-table-flag.md)
- [`query_table` over a file failed in the main query](bug-query-table-in-main-query.md)
- [A quota that was set during a job failed it, because of its bundles](bug-quota-counts-bundles.md)
- [A quota during a table's commit gave an unknown outcome](bug-quota-reported-as-moved-table.md)
- [Two readers that give other rows had one fingerprint](bug-reader-fingerprint-omits-options.md)
- [Some patterns of a reader omitted an output that was being replaced](bug-reader-omits-replaced-output.md)
- [One I/O error applied an update twice](bug-realpath-ignores-errors.md)
- [0.5.0 called the records of 0.6.0 corrupt](bug-records-called-corrupt.md)
- [A recreated bundle made intact exchange files look corrupt](bug-recreated-bundle-blamed-files.md)
- [The driver's time was cubic in the iterations of a recursion](bug-recursion-driver-time.md)
- [A refresh trusted damaged bytes of the table](bug-refresh-copies-damaged-values.md)
- [A refresh keeps a damaged page (open)](bug-refresh-keeps-damaged-page.md)
- [A refresh reuses a lost table file](bug-refresh-reuses-lost-file.md)
- [Some appends of missing rows are refused on a new storage directory](bug-refused-anti-join-appends.md)
- [An update that planning refused reported an earlier night's commit](bug-refused-update-reports-commit.md)
- [A table stores the lengths and scores of rejected rows](bug-rejected-row-measures.md)
- [Closed files blocked a durable MooseFS master (partly open)](bug-release-bursts.md)
- [A remount turned a lost conflict into an unknown outcome](bug-remount-makes-conflict-unknown.md)
- [Removed intermediate files kept their space](bug-removed-files-keep-space.md)
- [A commit recreated the directory of a removed table](bug-removed-table-recreated.md)
- [Renaming the calls of a table variable missed some, and showed in values](bug-renamed-variable-calls.md)
- [An intact table was called damaged if a commit repeated an appId](bug-repeated-app-id.md)
- [A repeated job id passed its settings to later jobs](bug-repeated-id-leaks-settings.md)
- [A repeated map key changed the other fields of its struct](bug-repeated-map-key.md)
- [Two retries ignored missing evidence](bug-replaced-creation-reported.md)
- [A replaced file with equal size and time kept its old rows](bug-replaced-input-same-time.md)
- [`--max-bad-files` skipped an output that was being replaced](bug-replaced-output-skipped.md)
- [`--max-deleted-rows` counted rows that were only written again](bug-replaced-rows-count-as-deleted.md)
- [A replaced schema sample changed the dates of other files](bug-replaced-schema-sample.md)
- [The guard of an overwrite could stay for ever, or be skipped](bug-replacement-guard-gaps.md)
- [A takeover reset a job's start time](bug-report-after-takeover.md)
- [Orderly restarts of the driver failed a waiting job](bug-restarts-count-as-crashes.md)
- [A restored overwrite that had been cancelled replaced a later job's output](bug-restore-revives-cancelled-job.md)
- [A restored job that had committed was cancelled or expired](bug-restored-job-cancelled-after-commit.md)
- [A restored job was cancelled although it had committed](bug-restored-job-is-cancelled.md)
- [A restored job uploaded erased rows again](bug-restored-job-uploaded-rows.md)
- [A restored overwrite put the replaced output back](bug-restored-overwrite-recreated-output.md)
- [A cancelled job overwrote its S3 table after the bucket was restored too](bug-restored-s3-ticket.md)
- [A restored storage directory applied committed jobs again](bug-restored-storage.md)
- [A restored ticket, or none, let a cancelled job commit](bug-restored-ticket.md)
- [The check of results rejected valid values and missed inexact ones](bug-result-check-errors.md)
- [resume lost rows after a rotation of files with equal size and time](bug-resume-after-rotation.md)
- [A restored S3 job stayed unknown on every resume, and advised to run it again](bug-resume-after-unrecorded-manifest.md)
- [`resume --force` could not replace another user's output](bug-resume-ignores-force.md)
- [A resumption mixed two moments of the input](bug-resume-other-readers.md)
- [`resume` with a replaced file misjudged the other inputs](bug-resume-table-versions.md)
- [`resume --detach` exited with 0 without resuming](bug-resume-without-mount.md)
- [A resumed overwrite kept conflicting behind a stale cache](bug-resumed-overwrite-stale-cache.md)
- [An unnamed write was applied again after `resume` with a repaired file](bug-resumed-write-applied-twice.md)
- [Retries of an earlier release's jobs lost or doubled rows](bug-retries-after-upgrade.md)
- [Retries of unnamed writes of 0.1.0 to 0.5.0 were applied again](bug-retries-of-earlier-releases.md)
- [Unnamed retries with other input or other Python values were applied twice](bug-retries-with-changed-input.md)
- [The retry of a committed id failed after its input was only removed](bug-retry-after-archived-input.md)
- [Retries that the digests missed, and new writes that they matched](bug-retry-digest-mismatch.md)
- [A retry ignored its options, or failed on a private output](bug-retry-ignores-options.md)
- [The retry of a failed job kept the old value of a variable](bug-retry-keeps-stale-variable.md)
- [The check of unnamed retries refused ordinary jobs, and missed three retries](bug-retry-refusals-and-gaps.md)
- [A repeated command was refused after `work-ID` was emptied](bug-retry-refused-without-job-directory.md)
- [A retry was refused after its mount had been missing for one call](bug-retry-refused-without-mount.md)
- [A repeated command committed a cancelled job after a restore](bug-retry-resumed-cancelled-job.md)
- [A rewrite committed over a damaged log, whose repair then doubled the rows](bug-rewrite-over-damaged-log.md)
- [Five rewrites took exponential time in a chain of tables](bug-rewrites-follow-each-path.md)
- [Root's commands left files that the cluster's user could not read](bug-root-owned-records.md)
- [Large integers were rounded if two columns fed one output column](bug-rounded-integers-of-two-columns.md)
- [A chain of self-joins crashed the planner](bug-row-estimate-overflow.md)
- [A grouped CTE that was read under `NOT IN` was refused](bug-row-id-exposes-fetched-key.md)
- [A running job read two contents of one file](bug-running-job-mixes-contents.md)
- [An S3 commit on full storage stalled, or omitted its mark](bug-s3-commit-on-full-storage.md)
- [A table's first version in S3 committed without its files](bug-s3-first-version-without-files.md)
- [An unrelated key, or the scheme s3a, made an input unreadable](bug-s3-keys-and-schemes.md)
- [An S3 directory with a marker object was read as one empty file](bug-s3-marker-hides-directory.md)
- [An S3 outage of 6 s failed a submission](bug-s3-outage-during-planning.md)
- [A driver exited if it loaded a job during an S3 outage](bug-s3-outage-ended-driver.md)
- [An S3 outage failed a full refresh instead of stalling it](bug-s3-outage-failed-full-refresh.md)
- [A table could not be written over HTTPS with a private CA](bug-s3-private-ca.md)
- [Refusals of S3 were reported as outages](bug-s3-refusals-as-outages.md)
- [`resume` of an unknown S3 commit was unknown again](bug-s3-resume-stayed-unknown.md)
- [A table was committed at the URL of an existing object](bug-s3-table-below-object.md)
- [Throttling with status 400 failed a job](bug-s3-throttling-as-refusal.md)
- [botocore refused variables that obstore accepts](bug-s3-variables-refused-by-botocore.md)
- [A timeout of the planner's sample changed the shuffle of shards](bug-sample-changes-shuffle.md)
- [A sample gave its rows the random values of other rows](bug-sample-random-values.md)
- [Planning did not end on a costly sampled expression](bug-sampled-similarity.md)
- [One slow read made the driver probe 256 other files](bug-samples-on-saturated-storage.md)
- [A function could not load a saved model that names a class of the program](bug-saved-model-not-loaded.md)
- [Python's types cannot hold some arguments](bug-scalar-arguments-changed.md)
- [A scalar function's NaN was committed as NULL](bug-scalar-nan-becomes-null.md)
- [`delta_scan` read part of a table whose log entry was truncated](bug-scan-of-damaged-log.md)
- [Frozen mounts delayed or failed a job that had healthy workers](bug-second-frozen-mount.md)
- [An aggregate read references in place of a wide value](bug-selected-value-became-reference.md)
- [A chain of INSERT INTO t FROM t was planned slowly](bug-self-inserts-planning-time.md)
- [`Session.write_parquet` did not bucket a repartitioned dataset](bug-session-write-not-bucketed.md)
- [An instance that its class reaches was restored without `__setstate__`](bug-setstate-skipped.md)
- [A variable read a setting of the client through query()](bug-setting-in-query-string.md)
- [The rows of shards depend on the number of slots (fixed)](bug-shard-ties.md)
- [Sharded output depended on the metadata server's speed](bug-shards-follow-change-rate.md)
- [A join with a short CSV file failed its integrity check](bug-short-csv-join.md)
- [A signal during the import of DuckDB aborted the command](bug-signal-during-import.md)
- [A signal during planning gave exit code 70](bug-signal-during-planning.md)
- [A node exited with -15 on SIGTERM during its start](bug-sigterm-during-node-start.md)
- [A silent S3 server hid the stall of a commit](bug-silent-store-hides-stall.md)
- [A function that named `time.sleep` was refused](bug-sleep-taken-for-setting.md)
- [Slow storage kept a job from its fallback plan](bug-slow-storage-prevents-fallback.md)
- [An outer range join from a small input to a large one was refused](bug-small-left-range-join.md)
- [A recursion over a small input exhausted a worker's memory](bug-small-recursion-out-of-memory.md)
- [Write errors of the spill disk gave wrong rows](bug-spill-corruption.md)
- [A full or removed spill directory failed jobs](bug-spill-disk.md)
- [A damaged staged log entry was published, and a removed one stalled its job for ever](bug-staged-entry-damage.md)
- [A lost or damaged staged output was reported as committed](bug-staged-output-damage.md)
- [`verify` passed a table that deltalake could not open](bug-stale-checkpoint-pointer.md)
- [gc expired a job that had just failed](bug-stale-driver-clock.md)
- [Workers with a stale mount made a job skip an intact file](bug-stale-workers-skip-intact-file.md)
- [A new driver restarts the stall timeout (fixed unless the driver cannot write)](bug-stall-timeout-restarts.md)
- [Planning that waited for S3 ignored an interrupt](bug-stalled-planning-ignored-interrupt.md)
- [A group ran on one slot beside other jobs](bug-starved-groups.md)
- [Commands on a copy of a storage directory reached the original's nodes](bug-storage-copy.md)
- [Ordinary definitions changed or failed in a job](bug-stored-definitions-changed.md)
- [Stored `msgspec.Struct` and `Enum` classes lost parts of their definition](bug-stored-struct-and-enum-classes.md)
- [The hash of a string differed between workers](bug-string-hash-seed.md)
- [A struct field whose name differed in case became NULL](bug-struct-field-case.md)
- [`partita sql` refused SUMMARIZE](bug-summarize-refused.md)
- [Three suspected faults of storage directories](bug-suspected-storage-faults.md)
- [A bare `except` swallowed a function's timeout](bug-swallowed-timeout.md)
- [A backup beside a moved table turned a commit into a failure](bug-table-backup-outcome.md)
- [A chain of 200 tables was refused](bug-table-chain-refused.md)
- [Three late events misled a table's commit or vacuum](bug-table-commit-evidence.md)
- [A table forgot the id of a committed job](bug-table-forgets-job-id.md)
- [Readers of a table disagreed on its order](bug-table-order.md)
- [A table lost its owner after another program's commit](bug-table-owner-lost.md)
- [Many filters or columns were refused only for a Delta table](bug-table-plan-depth.md)
- [A table overwrite that listed its own log needed no job id](bug-table-reads-own-log.md)
- [No driver could start or take over on a full file system](bug-takeover-on-full-disk.md)
- [Only four drivers could take over on full storage](bug-takeovers-on-full-storage.md)
- [A test's input had one copy, on the chunkserver that it killed](bug-test-input-had-one-copy.md)
- [Detected types changed values of text files](bug-text-values-changed.md)
- [A thread pool hung after a temporary memory limit (open for the Python API)](bug-thread-pool-start-hangs.md)
- [A node hung after a temporary memory limit](bug-thread-start-hangs-node.md)
- [Empty `.partita-job-*` directories stayed in a sticky directory](bug-ticket-parent-in-sticky-directory.md)
- [Three constructs lost the order that breaks ties](bug-tie-order.md)
- [`to_arrow` lost the order of a result](bug-to-arrow-loses-order.md)
- [The NULL of a transient error was reused by later jobs](bug-transient-null-is-reused.md)
- [TRY turned every invalid result into NULL](bug-try-hides-invalid-result.md)
- [TRY turned a worker's fault into NULL](bug-try-suppresses-worker-fault.md)
- [Instances of a stored class and of the worker's copy were unequal](bug-two-copies-of-a-class.md)
- [Parquet text without its annotation was committed with escapes](bug-unannotated-parquet-text.md)
- [A checkpoint was built from an unchecked copy of the log](bug-unchecked-checkpoint-copy.md)
- [A listing that no later one confirmed lost rows](bug-unconfirmed-listing.md)
- [PyArrow read no row of an output partitioned by `_source`](bug-underscore-partition-column.md)
- [A call parsed the executor's arguments (partly open)](bug-undetected-argument-parsers.md)
- [A file name in the trash stopped all orders of the driver](bug-unencodable-removal-order.md)
- [Many unequal row groups took quadratic time](bug-unequal-row-groups-quadratic.md)
- [A no-break space hid a name or a keyword](bug-unicode-space-hides-tokens.md)
- [An empty partitioned output reordered the columns of a union](bug-union-column-order.md)
- [A CSV union failed on a file with fewer columns than names](bug-union-surplus-names.md)
- [A job with an unknown outcome published again](bug-unknown-job-published-twice.md)
- [An unknown outcome was reported as a commit or a failure](bug-unknown-outcome.md)
- [A job that could not be loaded never ended](bug-unloadable-job.md)
- [A pickle that a worker could not load gave NULL in every row](bug-unloadable-pickle-became-null.md)
- [The check of duration units fails queries that combine none](bug-unmixed-durations-refused.md)
- [The retry of an append without a job id was applied twice, or a second append was lost](bug-unnamed-write-applied-twice.md)
- [A filter did not protect a projection or a join key](bug-unprotected-expression.md)
- [Output files of lost attempts kept their space on MooseFS](bug-unpublished-output-keeps-space.md)
- [`filename = src` was refused](bug-unquoted-filename-option.md)
- [A path in double quotes was no input](bug-unrecorded-variable-input.md)
- [`cancel` exited with 0 although the ticket stayed](bug-unremovable-ticket.md)
- [A local retry did not report the outcome of an interrupted commit](bug-unreported-local-commit.md)
- [A decoder's wrong values commit outside the sample (open)](bug-unsampled-decoder-fault.md)
- [Quotes in an unused CSV column made the file bad](bug-unused-quoted-column.md)
- [An unused module variable prevented storing a function](bug-unused-variable-refused.md)
- [A list of URLs with semicolons was skipped as bad](bug-url-list-skipped.md)
- [vacuum deleted recent versions after a log entry was lost](bug-vacuum-after-lost-entry.md)
- [`vacuum` deleted files that a running refresh needed](bug-vacuum-breaks-refresh.md)
- [Vacuum removed files of versions that it retained](bug-vacuum-damages-retained-version.md)
- [`vacuum` kept other writers' deleted files](bug-vacuum-keeps-other-writers-files.md)
- [`vacuum` reported versions as retained that an earlier one had emptied](bug-vacuum-reported-emptied-versions.md)
- [A vacuum made the driver retract a visible version in S3](bug-vacuum-retracts-s3-commit.md)
- [Dates in one valid format made a file bad](bug-valid-dates.md)
- [A variable from a table changed whether a cast applies to a CSV file's text](bug-variable-changes-csv-cast.md)
- [A comparison of two variables became a join key, and its invalid cast failed the job](bug-variable-comparison-is-join-key.md)
- [A variable over files lost collations and saw other macros](bug-variable-copy-loses-state.md)
- [A table variable gave wrong rows through equal terms or a struct, and its guard failed valid jobs](bug-variable-equal-terms.md)
- [A bad file in an excluded partition refused SET VARIABLE](bug-variable-excluded-partitions.md)
- [A filter of a hive key by a table variable changed a cast of a CSV column](bug-variable-filter-on-hive-key.md)
- [A variable could not read a view over files](bug-variable-from-view-refused.md)
- [glob() in SET VARIABLE bypassed the listing](bug-variable-glob-unchecked.md)
- [The guard of table variables missed some casts of CSV columns, and failed valid jobs](bug-variable-guard-misjudges-casts.md)
- [A CSV query was refused if a table variable was the only argument of an aggregate, a window function or `unnest`](bug-variable-in-call-is-refused.md)
- [With ignore_errors, a table variable in IN or BETWEEN dropped a row that DuckDB keeps](bug-variable-in-list-drops-csv-row.md)
- [Files that SET VARIABLE reads got no content check](bug-variable-input-unchecked.md)
- [A variable from a table did not act as a constant](bug-variable-is-no-constant.md)
- [DuckDB listed some patterns of SET VARIABLE itself](bug-variable-listed-by-duckdb.md)
- [SET VARIABLE read other files than the job's query](bug-variable-listing.md)
- [SET VARIABLE listed its input after the job did](bug-variable-lists-input-again.md)
- [A variable omitted the target of an earlier `COPY`](bug-variable-omits-earlier-copy.md)
- [`glob()` omitted an output that was being replaced](bug-variable-omits-replaced-output.md)
- [A range between two table variables changed the cast of a CSV column](bug-variable-range-changes-csv-cast.md)
- [A variable was computed from an empty table](bug-variable-reads-empty-table.md)
- [A variable over a view read an empty table](bug-variable-reads-empty-view.md)
- [The value of a table variable decided a cast of a CSV column](bug-variable-simplifies-csv-cast.md)
- [A --var value changed before the query compared it](bug-variable-value-changed.md)
- [A failed job with a file variable and `now()` was never resumed by its id](bug-variable-with-clock-not-resumed.md)
- [`verify` reported a lost chunk as an outage](bug-verify-lost-chunk-as-outage.md)
- [verify passed an output whose data was lost](bug-verify-page-cache.md)
- [SIGTERM crashed `verify --storage`](bug-verify-sigterm.md)
- [A client waited without a limit for a job that no driver ended](bug-wait-without-deadline.md)
- [Workers lacked the warning filters and the recursion limit](bug-warning-filters-not-sent.md)
- [The web UI did not pad the hour before 10:00](bug-web-hour-format.md)
- [A malformed request put the web token into the driver's log](bug-web-token-in-log.md)
- [A large `LIMIT` of wide computed text exhausted a task's memory](bug-wide-limit-memory.md)
- [Wide text computed from exchanged rows exhausted a task's memory](bug-wide-text-after-exchange.md)
- [A window in `SET VARIABLE` aggregated excluded files](bug-window-over-excluded-files.md)
- [A CSV file of words lost its first row](bug-word-table-loses-first-row.md)
- [A worker ran another body of a function](bug-worker-defines-other-function.md)
- [A worker exited if it had to start or signal an executor under EMFILE](bug-worker-descriptor-limit.md)
- [An upgrade on the workers alone did not end reuse](bug-worker-upgrade-is-stale.md)
- [A worker exited when an executor died at the descriptor limit](bug-worker-vmstat-exit.md)
- [A slow call that was working counted as stalled](bug-working-call-counts-as-stalled.md)
- [write_delta refused max_bad_files](bug-write-delta-lacks-bad-files.md)
- [An error of the output named only an earlier statement](bug-write-error-names-table.md)
- [After `resume` and `gc`, the next update was refused, and an append could be applied twice](bug-writes-after-resume-and-gc.md)
- [A result of the wrong type was rounded, printed or emptied](bug-wrong-result-type-is-cast.md)
- [An Arrow result was shifted to the job's time zone](bug-zoned-result-shifted.md)
