# 731. An office went on acknowledging writes after a copy was given its address

- **Found by:** reading the [rarer check of the address](../working-day.md), before its release, and then on processes.
- **How it showed:** A copy of an office starts at another address. Later the office's address is pointed at it, as by DNS or NAT, while the original takes five writes a second. The original acknowledged 353 more in the 75 s that it was watched, and by the code would have gone on for five minutes. No run could read those writes.
- **Cause:** The rarer check relies on a check-in of the new process, which ends the old one's datagram sessions. This copy had checked in before it had the address.
- **Fix:** A process that has stood aside checks in when it is reached at the address. So it also finds at once that it lacks the original's writes. In the same trial, the original stopped after 29 s. What its witnesses told it before the takeover no longer counts. A second reading found that, with one witness needed and that one absent, it would otherwise have given a cutoff without those writes.
- **What else was considered:** A check every 30 s again, for 0.4 GB a day. The copy looks every 30 s and the original as often, so the bound is now about a minute.
- **Cost:** One check-in.
- **Test:** `LodgedPositionsTest.aCopyThatIsGivenTheAddressLaterChecksInAgain`, and `WitnessCheckTest`.

Status: fixed
