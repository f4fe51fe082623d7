# 347. A moved only voter's former machine woke, served an old run and took verdicts

**Found by** the tester of the operator's tools.

**How it showed.** The machine hung, and the voter was moved. When it woke, it gave run 1 as the latest, and saved a verdict that the real voter never had.

**Cause.** A running node checked its address again only for a record's write, or when its roster changed. An only voter's roster and quorum are its own.

**Fix.** An only voter runs that check before a confirmed read, a client's entry or a request for a cutoff, at most every 30 s. All callers wait for it, and the member that last answered is asked first.

**Cost.** Every 30 s, an only voter's requests wait for a call to a member: about half a second by the code, and 2 s if none answers. It then goes on, so a former machine that is cut off, or whose successor is down, still answers.

**Test.** `FormerVotersTest.aMovedOnlyVotersFormerMachineAnswersNothingOnceItWakes` failed before the fix. The script exits 0.

Status: fixed
