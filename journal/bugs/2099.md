# 2099: Two first links at once lose a note

**Found by.** A tester of 46065827.

**How it showed.** Two auditors linked the same records at the same moment. Both got 200, and one note was gone.

**Cause.** The voter looked for a link, asked the offices, and then logged an entry without a condition.

**Fix.** The entry names the state of the links that its sender read, and is refused where it is applied if that link has changed. Withdrawals take the same way. The first form of this fix caused [2202](2202.md) and [2203](2203.md).

**Cost.** Two fields in the entry. The condition holds from cluster version 4 on.

**Test.** `EntityApiTest.ofTwoFirstLinksAtOnceOneIsRefused`.

Status: fixed
