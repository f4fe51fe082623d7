# 278. `restore` under sudo exits 0, and the node cannot start

**Found by** the tester of the operator's tools.

**How it showed.** The node, under its own user, could not write the restored files.

**Cause.** They belonged to whoever ran the command.

**Fix.** Run as root, `restore` gives what it has made to the owner of the folder, or of its nearest parent.

**Tried or considered.** Refusing root would not do, since the backup is readable only by the admin who made it.

**Cost.** None.

**Test.** `FolderOwnerTest`, which needs root. That one does not run the command, so `BackupCommandTest.whatRootRestoresBelongsToTheOwnerOfTheNodesFolders` was added. The test fails with the fix taken out.

Status: fixed
