# 732. Runs waited for a leader whose disk was full

- **Found by:** filling the disk of one of four hubs under load. It had been [seen once](../leads-core.md) and left. But a run is now promised to need no particular hub, and a hub's slices share their disk with its results.
- **How it showed:** The leader tried to write a result until the deadline. If that was an interim result, no standby took over its cells either.
- **Cause:** The run log still had room in its file, so the leader kept the lead.
- **Fix:** Once its disk has held a run up for one election timeout, the leader hands over to the next voter in a ring. The wait doubles with each try for the same run, since every voter may be full.
- **What else was considered:** Stepping down without a successor could elect the same voter again. Handing over at the first failure would not wait for the hub to delete its standby copies.
- **Cost:** The new leader fetches the findings and ids again.
- **Test:** `NodeDisksTest.aLeaderWithoutRoomForTheResultHandsOverTheLead`.

Status: fixed
