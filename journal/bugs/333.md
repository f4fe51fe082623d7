# 333. `voter restore --adopt` could not be repeated once an office had joined or moved

**Found by** a lead from reading the fix of [284](284.md), which caused it.

**How it showed.** The repeat was refused: "These voters have results or verdicts of their own". By the code, a backup without either was restored a second time.

**Cause.** The log knew a restore by the digest of the state that it took, which holds the new cluster's members.

**Fix.** That name now begins with the backup's own digest, and a repeat looks only at that.

**Tried or considered.** The backup's digest alone would let the parts of two tries, with different members, be put together.

**Cost.** None: a restore without `--adopt` keeps its name.

**Test.** `VoterRestoreTest.anAdoptionCanBeRepeatedAfterAnOfficeHasJoined` failed before the fix. There is no script.

Status: fixed
