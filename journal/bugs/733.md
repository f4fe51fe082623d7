# 733. With one witness, a loss was stated from the office's last start

- **Found by:** reading the calls of `noteWitnessed` that the fix of [710](710.md) added to `BranchesTest`, and asking where the program makes none. It was never released.
- **How it showed:** One of three offices is restored from a backup with 20 of its 25 writes. `accept-loss` stated the loss from write 0. Before that fix, and in 0.5.0, it said 20.
- **Cause:** A write counts as surviving only once it is marked as witnessed, which takes a majority of the witnesses or a check-in. One of two is no majority, and check-ins can be six hours apart.
- **Fix:** An office with such writes checks in before a backup, and otherwise within five minutes.
- **What else was considered:** A report to both witnesses doubles a write's bytes. Taking one witness's word could state a loss too small again.
- **Cost:** A check-in every five minutes while such an office writes. A backup waits for it, 3 s at most. With a snapshot of the disks, the loss is still stated too large by up to five minutes' writes, and by more while a witness is away.
- **Test:** `OneWitnessLossTest`.

Status: fixed
