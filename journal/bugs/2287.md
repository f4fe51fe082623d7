# 2287. After a restore, a file that the backup knows undoes corrections

**Found by** the tester of the fixes to load and sync.

**How it showed.** A file was loaded, backed up, and loaded again after another write. After `restore --replace`, loading it undid a new correction and a deletion, with exit 0.

**Cause.** The second load had moved the file's notes past the backup. The disks' newer register won over the backup's, and its notes were then dropped for lying beyond the store's end.

**Fix.** After that, `RegisterCopies` adds the backup's notes of every file that has none left.

**Tried or considered.** Lowering all notes to the store's end. Two files that are loaded again to make good the loss would then each take the other's writes for corrections.

**Cost.** None seen. As for [2065](2065.md), backups from before cluster version 4 have no notes.

**Test.** `SourceRegisterTest.aNoteThatMovedPastTheBackupGoesBackToTheBackups`.

Status: fixed
