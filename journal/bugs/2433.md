# 2433. A source that an earlier release forgot returns with a second upgrade

**Found by** the tester of upgrades and connectors.

**How it showed.** An office was upgraded and put back, and a source was forgotten. After the next upgrade, runs waited for it until it was forgotten again.

**Cause.** The earlier release rewrites only the data disk's register, which is then merged with the mirror's.

**Tried or considered.** Nothing was built. Trusting that copy would lose sources when the data disk goes back to before the upgrade, which looks the same.

**Left.** All of it.

**Test.** `SourceRegisterTest.aSourceThatAnEarlierReleaseForgotStaysForgotten` is expected to fail.

Status: open
