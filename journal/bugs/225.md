# 225. A file that 0.4.0 loaded undoes corrections if it is packed, or beside another

**Found by** the tester of the fixes to the clients.

**How it showed.** The same with `--quotes strict`, or once sorted or saved again. Each load exited 0.

**Cause.** Release 0.4.0 kept one hash of the options and of all the files' bytes. A file that did not match counted as new.

**Fix.** In an office that remembers such a load, an unknown file may be that load's. It is refused if it would change a version that is newer than the first of them, or add an id that was deleted since, or may have been. But every row of an old file was saved, so a file passes if one row shows it to be new: an id that the office had not held by the last old load, more absent ids than can have been deleted, or a change that no option could make to a version that [cannot be a correction](322.md).
Deletions count only for records that were deleted before. Otherwise `--new-files` says that the file is not old, and lifts only this guard.
The list of deletions now says when an erasure or a compaction has left it short. That also stops a file of today's release, under other options, from bringing such a record back.

**Tried and failed.** Looking up likely forms (alone, unpacked, default options) mended the reported case only, and is gone. Comparing with the record's former versions would spare most new files the option, but misses a file under other options, and compaction drops those versions. A file's time says nothing once it has been saved again.

The first form of this fix asked for `--new-files` on any change to a recent record, which would have stopped every nightly job.

**Limits.** An old file passes for new if today's options give it an id that it never had, as another `--quotes` or `--encoding` can, or if 0.4.0 misread its letters. For `--strip-zeros` on a key, see [413](413.md). An old deletion that then found no record can delete one written since.

**Cost.** One more reading of the file. Once the log has been compacted, a small file that corrects no old record may need `--new-files`. So may any file at a node that is still at 0.4.0.

**Test.** `LoadGuardsTest.aFileThatRelease040MayHaveLoaded...` and `anOldFileUnderOtherOptions...`. Seen to fail without the fix. The tester's script exits 0. After two generated days loaded by 0.4.0 and the upgrade, five more loaded with no option, and the first day, sorted, was refused.

Status: fixed
