# 2730. Voters that had lost nothing asked for the list of offices

**Found by** seed 4 of `SimulationTest.checksAreExactWhereverFaultsStrike`, once. Its trace was not kept, so the causes were found by reading. The first fits it best.

**How it showed.** A run failed with "The voters have lost a run log or its end", and none could complete until `office confirm`.

**Cause.** Three things that were only late passed for proof of lost entries.

- After a restart of all voters, each compares the offices' last cutoffs with its own copy of the log. A follower that had yet to apply a new run took that for a lost one.
- A notice from before the restart could reach an office after a later one. The office then named the later run as one from before the restart.
- An office could join between two reads of its check-in, and so write before the log had noted it. Before the first complete run, such writes show an earlier log.

**Fix.** The comparison uses a confirmed read. An office ignores a notice of no higher run than it has. A check-in begins again if the office has joined meanwhile.

**Cost.** One empty entry for each answer that changes the doubt.

**Test.** `LaggingVoterTest` has one for each cause. All three failed before.

Status: fixed
