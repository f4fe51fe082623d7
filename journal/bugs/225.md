# 225. A file that 0.4.0 loaded undoes corrections if it is packed, or beside another

**Found by** the tester of the fixes to the clients.

**How it showed.** The same with `--quotes strict`, or once sorted or saved again. Each load exited 0.

**Cause.** Release 0.4.0 kept one hash of the options and of all the files' bytes. A file that did not match counted as new.

**Fix.** In an office that remembers such a load, an unknown file may be that load's. It is refused if it would change a version that is newer than the first of them, or add an id that was deleted since, or may have been. `--new-files` says that it is not old, and lifts only this guard.
The list of deletions now says when an erasure or a compaction has left it short. That also stops a file of today's release, under other options, from bringing such a record back.

**Tried and failed.** Looking up likely forms (alone, unpacked, default options) mended the reported case only, and is gone. Comparing with the record's former versions would spare most new files the option, but misses a file under other options, and compaction drops those versions. A file's time says nothing once it has been saved again.

**Cost.** Jobs that load new files into such an office need `--new-files`, until the office has forgotten those loads. Without it, there is one more reading of the file. A node that is still at 0.4.0 can show nothing, so there any change needs the option.

**Test.** `LoadGuardsTest.aFileThatRelease040MayHaveLoaded...` and `anOldFileUnderOtherOptions...`. Seen to fail without the fix. `clients3_file_loaded_by_old_release_undoes_corrections` exits 0.

Status: fixed
