# 2720. A stopped voter could still write to its mirror

**Found by** `ForgottenRostersTest.aLaterChangeDoesNotPassForALostOne`, which failed now and then on a busy machine.

**How it showed.** Both disks of a voter were put back, yet its mirror named an entry that its log lacked. In another test, a file appeared on a stopped voter's mirror while that was being deleted.

**Cause.** Inferred from the code, and not traced. The thread that submits an entry notes it on the mirror, and closing the node does not wait for that thread. A process that has exited cannot do this.

**Failed attempt.** The tests waited for the stopped node's handlers before they touched its disks. The failure came back, so other threads submit entries too.

**Fix.** Closing the voter waits for a note that is being written, and refuses later ones. Their callers get no acknowledgement.

**Cost.** None.

**Test.** `LastCommitTest.aLateChangeIsNeitherNotedNorAcknowledged`, which needs the new method.

Status: fixed
