# 850: An overruled confirmation returns to the clerks

Status: fixed

**How it shows.** Three copies are confirmed. A fourth joins, and an auditor marks all four *distinct*. One word is added to the fourth. After the next run, the first three are confirmed findings again, so a clerk may delete a record whose last verdict was *distinct*. No release had this.

**Cause.** A verdict holds on a part of a grown cluster, and only a verdict that still held could overrule it.

**Fix.** A part's confirmation counts for nothing once a later *distinct* names all its records and more, whether or not that still holds. The records then wait for an auditor. Withdrawing or replacing the *distinct* lifts this.
The larger verdict may be filed under a record that has been deleted, so `EnclosingVerdicts` leads to it from the smaller.

**What else was considered.** Logging a withdrawal of the part with the *distinct* would miss all histories from 0.5.0, whose findings would appear at the upgrade. Looking only among lapsed verdicts would show the findings until the leader has logged the lapse.

**What stays.** If the cluster shrinks back to just the confirmed records, their verdict returns, as in 0.5.0. It is then that cluster's own, on show and open to withdrawal.

**Cost.** A voter reads all verdict events once, when it first meets a confirmed part, and then only new ones. That was not timed on a large history. With a confirmed block of 50,000 inside a distinct one, the first list of findings took 0.8 s, and 3.1 s after the lapse.

**Tests.** `GrownClustersTest.anOverruledConfirmationStaysSoWhenTheNewMembersChange`, and the same rule in `VerdictModel`.
