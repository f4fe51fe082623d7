# 2065. After the data disk is replaced, an old file undoes corrections

**Found by** a tester of 46065827.

**How it showed.** Loading it again exited 0, and brought back an old text and a deleted record.

**Cause.** The register of sources and loads was one file on the data disk, in neither the mirror nor a backup.

**Fix.** `RegisterCopies` keeps it on both disks, with a lineage and a generation behind the JSON, where earlier releases do not look. A start takes the newest copy of each lineage, merges different lineages, and rewrites both files. A backup carries it as an attachment, which `restore` leaves for the next start.

**Tried or considered.** A generation alone. A node that starts on empty disks before its restore counts from 0 again, and could outrun the backup's.

**Cost.** A second synced file for each note. Backups have it only from cluster version 4 on, since earlier releases could not restore them. Older backups lack it.

**Test.** `SourceRegisterTest.eitherCopyMayBeOldOrLost` and `aBackupBringsItBackThoughAnotherHasBegunOnTheNewDisks`.

Status: fixed
