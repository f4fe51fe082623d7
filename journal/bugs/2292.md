# 2292. An erasure does not name the absent member that holds it up

**Found by** `ForgottenVoterTest.andBeforeThat`, in one of two full test runs.

**How it showed.** The only voter had gone back, and a former voter was away. The receipt was incomplete, but named only the record's office.

**Cause.** Since [2011](2011.md), an office stops writing once a lost roster is handed in, until it has asked the witnesses in it. An erasure that came after that could not delete the record, and then asked no other member.

**Fix.** It still asks the other members that are no voters for their former files, and names those that are away.

**Cost.** One call to each such member when a deletion fails.

**Test.** That test meets this order only now and then. `ForgottenVoterTest.alsoIfTheOfficeDoesNotDeleteTheRecord` always makes the deletion fail.

Status: fixed
