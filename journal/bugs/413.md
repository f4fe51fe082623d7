# 413. An old packed file passes for new under `--strip-zeros` on its key

**Found by** the fixer of the clients, from a lead.

**How it showed.** Release 0.4.0 loaded a file with `--key block,lot --strip-zeros block`. After the upgrade the same command loaded it packed, undid a correction, added ten rows again under other ids, and exited 0.

**Cause.** That release left the zeros in ids. The check of [225](225.md) took the stripped ids, which the office had never held, for proof of a new file.

**Fix.** Under `--strip-zeros` on a key column, absent ids prove nothing.

**Limit.** A file that would undo nothing still loads, under the new ids, as the changelog says.

**Cost.** With that option, a new file that adds records and corrects only records that were corrected before needs `--new-files`.

**Test.** `LoadGuardsTest.anIdThatMayHaveLostItsZerosMakesNoOldFileNew`, which fails without the fix. On real processes the load exits 9, and the correction stays.

Status: fixed
