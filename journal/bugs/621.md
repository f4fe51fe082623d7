# 621. `trail` passes for whole although a retired member's entries are missing

**How it showed.** A cluster's voters had been replaced by hubs, and one voting hub was then lost and retired. Seconds later `trail` exited 0, without that hub's entries and without a word.

**Cause.** The command took the list of retired members from whichever node answered first. Any node lists the members, but only a voter knows who has retired, and the others give an empty list.
The client still had the former voters' addresses, as clients do after a move to hubs.

**Fix.** The command also asks each present voter, whose trail it must fetch anyway. One that does not answer counts as missing.

**Cost.** One small call to each voter.

**Test.** `TrailCommandTest`.

Status: fixed
