# 453. A night that resends everything says "changes only"

**How it showed.** After a new plan, a move or an owner's lost disk, a night moved as much as a first run, and its report said `mode: changes only`. Three tests expected those very words.

**Cause.** The note said only whether the *result* built on the last one. Nobody recorded what was sent.

**Fix.** Each fact is recorded where it is known, and `RunMode` puts them together:

| Fact | Who knows it | Where it is kept |
|---|---|---|
| Signatures arrived that the base run had, and from whom | The owner | Its manifest; `Resent` in its status |
| The owner lacked the cell as the base run left it | The owner, which does not know that run's mark of its findings | The same |
| The plan was renewed, or the cell moved | The leader that does it | The run log, before it is done: `LayoutChanges` |
| An office began afresh | Its statement | As before |

Owners send their count only from cluster version 3 on. Until then the note knows the last two rows alone. After an erasure an owner does not know the base run's mark either. If an office
then resends for damage of its own in the same night, the count is right, but the note blames the owner.

**What else was thought of.** Comparing the night's bytes with an estimate would be a guess. Keeping each chain's hash in the published state would cost 8 bytes for each office and cell every night, and not give the reason.

**Cost.** Three bytes in each status of an owner.

**Test.** In `SignatureJoinTest`: the lost cell, the renewed plan, the retired owner and the office that sent all again.

Status: fixed
