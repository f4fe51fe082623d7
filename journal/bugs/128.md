# 128. `erase` refused a retired office's record

- **Found by:** a tester, by hand.
- **How it showed:** It exited with "not a member", and the record's words stayed in kept results.
- **Cause:** The first step asked the office.
- **Fix:** For a retired office the steps on owners and voters are done alone. The receipt names the office, whose disks only an operator can clear, so the command exits 5. While the latest complete run still covers the office, the receipt asks for a run first.
- **Tried and failed / wrong guesses:** Erasing at once lost pairs under both protocols when the office rejoined before the next run: it had kept its working files, so the run took its records from the rewritten result.
- **Cost:** One run between the retirement and the erasure.
- **Test:** `EraserTest.aRetiredOfficesRecordLeavesTheMembers…`, seen to fail on the first attempt above.
- **Script:** None.

Status: fixed
