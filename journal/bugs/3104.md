# 3104. An accepted loss ends all of an office's verdicts

**How it showed.** An office was restored, and had lost one write. None of 40 verdicts on untouched records held, and the 20 pairs that were judged distinct were merged.

**Cause.** Sequence numbers can repeat after a loss, so a verdict was taken to differ from any version of another incarnation.

**Fix.** The loss records the last write that survived. A verdict on writes up to that one holds without a word from the office. For later ones, the stored digest of the judged words is compared with the present ones.
If the office had not yet given that digest, the verdict is pending, and a distinct one keeps its records apart. Verdicts that an earlier release let lapse in this way return.

**What remains.** A record that is lost and written again only after a run is missing from that run, so an entity of two ends. Write the lost records again first.

**Test.** `VerdictKeepingTest.anAcceptedLossEndsNoVerdictOnUnchangedRecordsAndFixesNothing` replaces a test that demanded the lapse.

Status: fixed
