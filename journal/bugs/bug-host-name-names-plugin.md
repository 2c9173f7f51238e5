# A host name made a package a requirement of the workers

**Found by** a tester (a model), in the fix of [plugin settings](bug-plugin-setting-not-sent.md).

**Symptom.** A function tested hosts for `"google.com"`, in a program that imported `google.protobuf`. Its job stalled on workers without protobuf.

**Cause.** The part of a string before its first dot counted as the name of a plugin.

**Fix.** The next part must be a module or variable of that package. A word that equals a package's name still counts.

**Test.** `test_host_name_does_not_name_a_plugin`.
