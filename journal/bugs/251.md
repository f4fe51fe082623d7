# 251. A repeated enrolment undoes a later move

**Found by** reading `Invitations`, on a tester's lead.

**How it showed.** A token moved an office, and the admin moved it back. A repeat of the enrolment, as after a lost answer, moved it again.

**Cause.** A repeat put the member wherever it was not at the token's addresses, and took the addresses from before the token for unchanged.

**Fix.** The invitation notes that its move was made. After that, a repeat is refused unless the office is still there.

**Cost.** One more write for each enrolment. If the signer dies between the move and that write, a repeat can still make the move.

**Test.** `EnrolmentTest.aRepeatedEnrolmentUndoesNoLaterMove`. There is no script.

Status: fixed
