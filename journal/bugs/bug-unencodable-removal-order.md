# A file name in the trash stopped all orders of the driver

**Status: fixed before its release. Found by** a tester (a model).

**Symptom.** A directory stayed in the trash for 20 s and held another program's file whose name was not UTF-8. The driver then stayed active, but no worker received a task again.

**Cause.** The name went into a removal order, whose encoding raised an exception. The queue of orders kept the failed call at its head, and never ran another one.

**Fix.** Workers get only ASCII names, and the driver removes the other files itself. The queue continues after an exception.

**Test.** `test_name_that_is_not_utf8_is_left_to_the_driver` in `tests/storage/test_trash.py`, and `tests/control/test_call_queue_errors.py`.
