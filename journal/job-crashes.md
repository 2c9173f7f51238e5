# A job that crashes its scheduler

**Each new scheduler counts the crashes that a job has caused since its latest task record. A running job then fails, and a publishing one stalls.**

## Problem

[The first count](scheduler-processes.md) was written by the exiting process, for running jobs only. In `tests/faults/test_job_crashes.py`,
a SIGKILL in a job's load, and a SIGKILL or an exception in its publication, each crashed ten drivers in a row. Three unrelated exceptions in a long job also failed it.

## Options for a signal

| Option | Result |
|---|---|
| Count every takeover against each running job | Not built. An operator's restarts would fail healthy jobs. |
| The driver reads the exit status of a scheduler process | Not built. Scheduler 0 has no parent, and the status names no job. |
| Run all of a job's work in a subprocess | Not built. The graph must live in the scheduler. |
| **A marker for the duration of the job's recovery** | Built. A recovery repeats the load, the verification and the commit, so it reaches a deterministic crash again. |

A recovery lasts until the job waits only for workers or for a retry. It costs three lookups, a creation and a removal, and only in the first minute after a takeover or with several schedulers.
A second marker follows until a task of the job commits, for a signal that comes only with the dispatch. Every waiting job has it, and a kill from outside leaves it,
so it has its own count, and a limit of 20. A driver that gets SIGTERM removes it. Counting every takeover instead would cost each one a listing of the job directory.

## Rules

| Case | Rule | Why |
|---|---|---|
| A task record or a decision was added | The count restarts | A job that progresses between crashes ends. The successor compares counts of records, so nothing needs a reset. |
| A job has a count | It recovers alone among such jobs | All jobs that were recovering get the first count. |
| A running job | Fails at the third exception, or the sixth crash | A signal can also come from outside. |
| An exception in a publication, a cleanup, a failure or a read of the decisions | The command is repeated, and the job stalls with the error | No failure of the job could end it, and it leaves the scheduler's state intact. |
| Two signals in a publication or a cleanup | It runs in a subprocess, whose death stalls only that job | A decided commit cannot fail. |
