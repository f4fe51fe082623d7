# 2032. `voter restore` spent its patience on nodes that do not vote

**Found by** a tester of 46065827, with real processes.

**How it showed.** Begun while the voters were starting, it failed after a minute.

**Cause.** A node that is no voter repeated its own refusal for 20 seconds.

**Fix.** It refuses at once.

**Cost.** None.

**Test.** `UnfinishedRestoreTest.aNodeThatDoesNotVoteSendsTheOperatorOn`.

Status: fixed
