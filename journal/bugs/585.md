# 585. An office that went back to before its upgrade gave a cutoff without its witnesses

- **Found by:** reading how a node of 0.5.0 treats a cutoff's request, and then real processes. It was never released.
- **How it showed:** A cluster was upgraded, and an office acknowledged 20 writes. Its whole machine then went back to a snapshot from before the upgrade, program included. The next run waited for it, and said to upgrade it.
  Once that was done, the run was complete, lacked the 20 records, and stated no loss.
- **Cause:** The witnesses' evidence is a new field of the request, which 0.5.0 ignores. The node learns that it is outdated only from the roster, which the leader sends after the answer. By then its cutoff was taken.
- **Fix:** The answer says that the evidence was passed, and the leader takes no other. The office also remembers its last cutoff, so it gives a new one where the remembered one is an earlier release's:
  after a restore of the lost writes the store passes the evidence, and that cutoff would still lie before them.
- **What else was thought of:** A new route for cutoffs, which an old node would refuse. Its refusal would not say what to do.
- **Cost:** One field in the answer of each office that has written since its last cutoff.
- **Test:** `OldReleasesTest.anOfficeThatWentBackToBeforeItsUpgradeGivesNoCutoffUnchecked`.

Status: fixed
