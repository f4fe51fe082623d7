# 873. A whole answer lacked a record of the asking office that was being rewritten

- **Found by:** reading checks before their release, and then on nodes.
- **How it showed:** Four clients checked the same record while another rewrote its partner, always with the same tokens. Three of 2,895 answers were whole and had no partner.
- **Cause:** A check took the office's position first, and read its candidates there. A later check could sign the recent records before it, at a later position. That left out the version that had died meanwhile, and its successor did not yet exist for the first check.
- **Of the same kind:** A run that was prepared during a check could give a signed record's newest version, also from after the position. This was not staged.
- **Fix:** The position is taken after the cells have answered. All of the office's candidates are read once, at the position that the recent records have reached.
- **Cost:** The recent records are searched after the probes, and no longer beside them.
- **Test:** `CheckTest.anOwnRecordThatIsRewrittenBetweenTwoOverlappingChecksCounts`.

Status: fixed
