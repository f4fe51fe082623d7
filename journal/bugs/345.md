# 345. After a loss, writes that an office took while cut off pass for the lost ones

**Found by** the tester of the core. The false pair came with the interim result's use of surviving writes; 0.4.0 has the rest.

**How it showed.** An office went back to a snapshot, started while cut off, and took writes under the numbers of lost ones. After `accept-loss`, an interim result had a false pair, a changed cluster was not new, and the stated loss was too small.

**Cause.** The loss named the store's present position as the last surviving write, which is false once the history has diverged.

**Fix.** An office keeps the last write up to which its history is surely the voters' (`ConfirmedWrites`): its position at a start, and then each that a check or a report confirms. A file keeps it over a restart while later writes are unconfirmed, and is void if a restore has given those up. The loss names that write, or an earlier one if the disk is of an incarnation whose later writes an earlier loss gave up. The entry is as it was, and 0.4.0 reads the office's answer as a bare position.

**Considered.** Having the office check the kept runs' cutoffs by their hashes needs no file, but would place every loss at a night's cutoff, or at 0.

**Cost.** One small synced write when an office begins to write without the voters. A snapshot from such a time makes the stated loss begin too early, since the office cannot tell it from a diverged one; more clusters are then new. A repeat of `accept-loss` is now also known by its reason.

What it left is [404](404.md), [405](405.md) and [417](417.md).

**Test.** `UnconfirmedWritesTest`. It fails with the fix taken out. The tester's script exits 0, and shows the interim result.

Status: fixed
