# 902: A verdict from before a cluster grew cannot be withdrawn

Status: fixed

**How it shows.** Three copies are confirmed, and a fourth joins. Once the judged run is no longer kept, no call can name the three. Their findings stay unless another verdict overrules them, and the note stays until a record is erased. No release had this.

**Cause.** A lasting verdict could be named only through a passing run.

**Fix.** With `parts=true`, `DELETE /v1/verdicts` and `DELETE /v1/notes` act on all judged parts of a cluster. The smallest goes first, or withdrawing a *distinct* would bring back the confirmation that it overruled.

**What else was considered.** A plain withdrawal could include the parts. But undoing an *unsure* on the whole would then take a colleague's findings with it.

**What stays.** The page has no button for it. One of several parts cannot be chosen, and the call takes no revision.

**Tests.** `GrownClustersTest.aPartCanBeWithdrawnOnceItsRunIsGone`, and the test after it.
