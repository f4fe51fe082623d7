# 2861. `sync` replaces another table's loaded records

**Found by** the tester of the clients, on 03db51f4.

**How it showed.** A synced table grew into the ids of ten loaded owners. The pass replaced five and exited 0, and later deleted one with its row. It also replaced a clerk's correction, which the manual said it leaves alone.

**Cause.** A pass checked only for other sources' records. The clerk's case is the released design, and the manual's sentence was wrong.

**Fix.** The office tells the sequence number after its last load. `LoadedRecords` compares rows with the records of no source up to there, as `load` does. A first pass refuses on `load`'s signs. A later one also refuses if most share under half their words, however few. The manual now says that the table wins.

**Considered.** Comparing with every record of no source. A clerk's rewrite would then stop a job that the released manual says replaces it.
Only `--adopt` as consent. It also deletes the loaded records that have no row, and released messages name `--force` for this case.

**Cost.** One more request in each pass. A record that was wholly rewritten by hand counts as loaded if a load ends before the next pass, which then refuses.
Records written through the API, or by a load that has not ended, count as written by hand. So do all at a node of an earlier release.

**Test.** `SyncSqliteTest.aTableThatGrowsIntoLoadedRecordsDoesNotReplaceThem` and `norDoesAFirstPass`. `aRowStillReplacesItsOwnExportAndWhatWasWrittenByHand` holds the released behaviour.

Status: fixed
