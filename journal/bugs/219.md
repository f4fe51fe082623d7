# 219. A stricter threshold makes a record fixed, if another of its partners was deleted earlier

Found by: the tester of the fixes to verdicts.

How it showed: confirm a with b, and a with c. Delete b and run: a stays confirmed. Raise the threshold so that a and c part, and run. Now a is listed as fixed, though nobody touched it.

Cause: `FormerFinding.of` leaves an excused record out, so `FormerFindings` sees only the earlier verdict's entry, which says fixed.

Fix: none yet; it was found minutes before the last changes. An excused entry should veto the fixed entries that lapsed before it, and only those, or a later real fix would be hidden.

Test: `FindingsTest.aStricterThresholdFixesNoRecordWhoseOtherPartnerWasDeletedEarlier`, expected to fail.

Status: open
