# 364. During the upgrade, `authority revoke` exits 2 if a voter of 0.4.0 answers first

**Found by** the tester of the operator's tools.

**How it showed.** It said "The body needs the field 'serial'", and not what it had revoked.

**Cause.** The fix of [122](122.md) added a request that 0.4.0 refuses, and a refusal does not turn a command to the next voter.

**Fix.** That request then goes to each of the other URLs. If none takes it, the command exits 5, and says what is revoked and what is left.

**Cost.** During the upgrade, one of the command's URLs must be an upgraded voter's.

**Test.** Two in `RevokeCommandTest`, against fake voters. Both failed before the fix. The tester's script exits 0.

Status: fixed
