# 231. An only voter's role cannot go back to an office with a run log from before a restore

**Found by** the tester of the operator's fixes.

**How it showed.** With one voter: `voter replace A B`; restore B by "All voters are lost"; `voter replace B A`. The last exits 5 and stays half done, and `status --check` exits 0. It works if A's `run-log` folder is moved away first.

**Cause.** By the tester's reading, an only voter begins no epoch, so both logs lie in epoch 0 and pass for one history. Equal terms and indexes could then also match by chance.

**Tried or considered.** Nothing was built. Either an only voter begins an epoch at its founding, or an office sets its old log aside when it is made a voter again. Both change how voters start, and need some thousands of seeds.

**Test.** `FormerLoneVoterTest` is expected to fail. The script is `operator3_former_voter_with_a_log_from_before_a_restore`.

Status: open (no fix tried)
