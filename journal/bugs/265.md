# 265. A clerk's click opens another finding than the one clicked

**Found by** the tester of the clients.

**How it showed.** An auditor confirmed another pair while the list was open. A click on `r4` then opened `r3`.

**Cause.** The address named a place in the list, which was read again.

**Fix.** It names the record and the rule. If that has left the page, the page says so.

**What stays.** *Next* goes by place, so a verdict given meanwhile moves a finding to the page before or after. The count in the heading shows the change.

**Cost.** Links that name a finding by its place open only the list.

**Test.** `ChangingUsersTest`.
The test fails with the fix taken out.

Status: fixed
