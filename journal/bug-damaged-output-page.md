# The commit accepts an output file with a damaged page (open)

**Found by** the simulator, whose fault was then narrowed ([journal](simulator.md)). Its model takes a whole file for the footer.

**Symptom.** One bit of a page flips after the task has verified its file. The job commits, and only `verify` reports it. That breaks
the promise of exact rows, although it takes a file service that returns other bytes than it confirmed.

**Cause.** The commit compares only sizes and footers, and of more than 64 files that attempts have linked only a sample.

**Not fixed, and no fix was built.** Reading the output back would move 0.65 more bytes per input byte on the crawl job, and needs a
stage of its own, because one driver cannot read terabytes. It would only shorten the interval: damage after that read still commits.

**Test.** `tests/known_issues/test_damaged_output.py`. Its control damages the footer, and the task runs again.
