# 2751. An office reports its loss away while it notes it

**Found by** one failure of `UnconfirmedWritesTest.norDoThoseThatEmptiedVotersConfirmedBeforeTheirRestore` in a full run, in the only case whose office had written past the restored position.

**How it showed.** `accept-loss` said that there was no loss. The office went on without two acknowledged writes, and nothing stated that.

**Cause.** A report replaces the logged position that it names. A check-in that found a loss first took the lacking position as the one to name, then wrote its note to both disks, and only then closed the gate.
A report in between put the office's later position in the place of the evidence. The next check-in passed, and deleted the note.

**Fix.** An office names only a position that its store has passed. Closing the gate first would have left a shorter gap, after the reporter's look at the gate.

**Wrong guess.** That a late answer to an earlier check-in had opened the gate again. That would not have favoured this case.

**Cost.** None.

**Test.** `UnconfirmedWritesTest.norDoesAReportReplaceTheRestoredPositionWhileTheLossIsBeingNoted` holds up the note. Before the fix it failed with the same message.

Status: fixed
