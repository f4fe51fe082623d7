# 85. Loading a file again undid a correction that was made during its first load

- **Found by:** the tester of clients.
- **How it showed:** The second load exited 0, and the record had its old value.
- **Cause:** The comparison was skipped if the office's sequence number was the one noted after the load, which covered other writers too. A load that broke off was not remembered.
- **Fix:** Known content is always compared. A file is noted before it is sent, and is written under the office's guard from that sequence number, so newer versions and later deletions are left, named, and give exit 9. Only a file's last word on an id is sent, or the guard would stop the load's own lines.
- **Rejected on paper:** The guard alone does not see a deletion, so a file that was sent before also asks for the ids deleted since.
- **Cost:** Three small synced writes for each file. A repeated load compares every record, unless nothing else was ever written meanwhile. An id that is in both of an office's files is no longer written first.
- **Test:** `LoadGuardsTest`. It fails without the guard.
- **Script:** `clients_reload_undoes_correction_made_during_load` exits 0.

Status: fixed
