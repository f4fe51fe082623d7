# 2463: A stale page withdraws a link that was made anew

**Found by.** A reader of the page's fixes.

**How it showed.** A colleague withdrew a link and made another. *Withdraw* on a page that still showed the first removed the second, with its note.

**Cause.** A withdrawal named only the two records.

**Fix.** A link has a `revision`, which a withdrawal may name. The page does, and on 409 shows the new link.

**Cost.** One field and one optional parameter. Two links of the same second have the same revision once in 4,096 times, since more bits would show the note in the audit trail.

**Test.** `LinkFormTest.aStalePageWithdrawsNoLinkThatWasMadeAnew` failed before the fix.

Status: fixed
