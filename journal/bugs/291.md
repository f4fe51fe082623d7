# 291. Nothing says that the authority's holder is no longer a voter

**Found by** a tester of the operator's tools.

**How it showed.** After a `voter replace` of the voter with the authority, renewals failed while `status --check` passed.

**Cause.** Offices ask only voters to sign, and the folder stays where it is.

**Fix.** That node reports a problem, which says what to move. The manual has the step.

**Considered.** Refusing the replacement would block it when that machine is lost, or before the successor can hold the folder.

**Cost.** `status --check` fails while an office that is no voter names an `authority_folder`.

**Test.** `EnrolmentTest.statusNamesAnAuthorityOnAnOfficeThatIsNoVoter`. There is no script.

Status: fixed
