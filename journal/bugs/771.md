# 771. Slices could fill a hub's disk to the last byte

- **Found by:** reading, after [732](732.md), and then staged. It was never released.
- **How it showed:** A hub took segments whatever was free, though its run log and its notes as a witness need that disk too. A small disk also holds few rows, so each repair chose that hub first.
- **Cause:** The head knew a hub's rows and cores, but not its room.
- **Fix:** A slice refuses a segment unless a twentieth is free, of what is free and what it holds. It tells the head its room in each greeting.
  New rows, repairs and a join's copies go to hubs with room. Moves that only even out the hubs fill a disk to four fifths at most.
- **What else was considered:** Treating a full hub as one that leaves would empty it, and then fill it again.
- **Cost:** That twentieth. When all of a site's hubs reach it, the run waits and says so.
- **Test:** `SlicedCellTest.aNearlyFullHubTakesNoMoreSegmentsAndHoldsUpNoRepair`.

**Second fix.** The check did not count what was arriving, so a segment larger than that twentieth still filled the disk.
Now each segment claims its size first, and a hub's slices share one count of the claims. New rows claim a generous estimate, a merge the live share of its parts, and a copy each page as it comes.
A hub that has refused a segment reports no room until that would fit. Otherwise the head would choose it again, and it would be absent half the time. A refused merge does not count for this, since a night's rows may still fit.

`SlicedCellTest.aTinyDiskIsNeverFilledByWhatArrives` overran its simulated disks by 225 and 2,149 bytes before. No real disk was filled.

Status: fixed
