# 2431. An old file under another option revives a record that its own `.deletes` withdrew

**Found by** the tester of upgrades and connectors.

**How it showed.** A folder with both files was loaded twice. After an upgrade, or a load that broke off between the two, the records alone under `--null` brought the deleted one back.

**Cause.** A load does not send a withdrawn record, and then moves the file's note past its deletion.

**Fix.** The office notes that the rows as written were loaded whole. Such a file may then create no record.

**Cost.** One more note for a load under options, and one more reading when known rows come under other options. Earlier releases left this evidence only for loads without options.

**Test.** `OldFileTest.aRecordThatItsOwnDeletionsWithdrewStaysAway`.

Status: fixed
