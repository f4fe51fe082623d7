# 2900. One office's failed mirror stopped every run

**Found by** the tester of recovery, with real processes. It came with the fix of [2347](2347.md), and was never released.

**How it showed.** Of four offices, three voted. The fourth's mirror turned read-only, and each run waited in `publish` until its deadline.

**Cause.** An office confirmed the notice of a run only once both its disks had it.

**Fix.** One disk is enough while the other fails. The next notice writes both again.

**Cost.** If that disk is then lost too, the office forgets the notice, as one does whose two disks go back.

**Test.** `ShortLogsTest.anOfficeWithAFailedMirrorStillHearsOfARun`, which failed without the fix.

Status: fixed
