# 2166. A search's words reach the trail after an expiry

**Found by** a tester of 46065827.

**How it showed.** The refusal's entry had `GET /v1/lookup` with a person's name as the id.

**Cause.** The page first tries the words as an id, and a refusal was noted with its query.

**Fix.** The refusal of a credential that has ended is noted without the query. That of a valid one keeps it, since it tells what the caller tried to reach.

**Cost.** The trail has less about calls under expired credentials.

**Test.** `TrailOfEveryCallTest.theWordsOfALookupUnderAnExpiredCredentialStayOut`.

Status: fixed
