# 114. A narrower role for a credential is answered as done, and changes nothing

**Found by** the tester of access.

**How it showed.** The answer was 200, and the holder stayed an admin.

**Cause.** The log took any request with the same name and hash for a repeat.

**Fix.** The voter compares what the log kept with what was asked, and refuses another role, other offices or another expiry. It refuses a secret that has another name, and a revocation takes all names of one.

**Tried or considered.** Replacing the credential would need voters of 0.4.0 to apply the entry otherwise, and a late repeat could widen the role again.

**Cost.** A repeat must come within 15 minutes, and a tenth of the lifetime.

**Test.** `ClusterCredentialsTest.onlyATrueRepeatOfAnAdditionIsAnsweredAsDone`. It failed with the fix taken out. `access_narrowed_credential_keeps_its_role` exits 0.

Status: fixed
