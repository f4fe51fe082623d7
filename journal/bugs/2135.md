# 2135: A leader hands over to a dead voter, and reads stop for a minute

**Found by.** A tester of 46065827.

**How it showed.** The leader had no room for a result, and the next voter by name was dead. A read at a sound voter took 62 s.

**Cause.** `LeadershipTransfer` offered the lead to each voter in turn, unasked. To judge by the times, Ratis commits nothing during the 60 s that it waits for a successor.

**Fix.** The leader calls a voter first, and passes over one that it cannot reach. A refusal counts as an answer, since 0.5.0 lacks that call. `VoterReplacement` already asks before it chooses.
The wait itself is unchanged, so by the code a successor that answers and then fails to take the lead can still use it up. That was not tried.

**Cost.** One small call before a handover. A silent voter delays the handover by up to 20 s, while reads go on.

**Test.** `LeadershipTransferTest`.

Status: fixed
