# 225. A file that 0.4.0 loaded undoes corrections if it is packed, or beside another

**Found by** the tester of the fixes to the clients.

**How it showed.** The same with `--quotes strict`. Each load exited 0.

**Cause.** Only the digest of today's options and all of today's files was looked up.

**Fix.** Each file is also looked up alone and unpacked, under today's options, with the usual quotes, and under the defaults with today's ids. Versions after that load are left as they are.

**Tried or considered.** Release 0.4.0 kept only a hash, so a load that was then packed, beside a file that has since changed, or under yet other options cannot be recognised. It counts as a file that the office was never sent.

**Cost.** One more reading of a new file, and up to three look-ups, unless the office is new. This was not timed.

**Test.** `LoadGuardsTest.aFileThatRelease040LoadedIsKnownPackedAndBesideAnother`, not run without the fix. `clients3_file_loaded_by_old_release_undoes_corrections` exits 0.

Status: open. The reported case is fixed. It remains for a load by 0.4.0 that its one hash does not match: the file was packed then, has been sorted or saved again, was beside a file that has changed, or had other options. `LoadGuardsTest` shows it.
