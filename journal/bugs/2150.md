# 2150: A waiting erasure deletes a newer record's link

**Found by.** A tester of 46065827.

**How it showed.** An erasure had deleted its record and waited for its turn. The id was written and linked anew, and the erasure then removed that link.

**Cause.** Links were erased by name alone.

**Fix.** A link notes the versions that it joined. The erasure spares one whose version follows the last write that it covers.

**Considered.** Logging the erasure's start right after the deletion would narrow the gap, but leave one.

**Cost.** A few bytes for each link, and a field in one entry, from cluster version 4 on.

**Test.** `EntityApiTest.anErasureSparesTheLinkOfANewerRecord`.

Status: fixed
