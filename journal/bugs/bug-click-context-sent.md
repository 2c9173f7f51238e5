# The options of a Click command were sent with a function

**Found by** a tester (a model), in the fix of [plugin settings](bug-plugin-setting-not-sent.md).

**Symptom.** A spam filter with the word `"click"`, in a program that uses Click, lost its cache whenever an option changed. With an option of
type `click.File("w")` it was refused.

**Cause.** The word made Click a possible plugin. Its thread-local context, which holds all options, differed from that of a new process.

**Fix.** That context belongs to each process. Such a word still causes a comparison of the package, which costs seconds.

**Test.** `test_options_of_a_click_command_do_not_end_reuse`.
