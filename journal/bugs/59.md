# 59. The last user's view survives a sign-out

**Found by** the tester of the review page.

**How it showed.** After Back, the next user saw the offices and ids of the last one's comparison.

**Cause.** Signing out emptied only the present address, and a revocation not even that.

**Fix.** Each history entry is marked with the sign-in that showed it, and the address of another's entry is emptied before anything is read. A page from the browser's back-forward cache is loaded anew, and id fields are not remembered for completion.

**Cost.** After an expired credential, the same user starts at the top too. The browser's own list of visited addresses is beyond the page's reach.

**Test.** `ChangingUsersTest`, which fails on the old page, at an earlier step. There is no script.

Status: fixed
