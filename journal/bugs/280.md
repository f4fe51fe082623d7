# 280. `trail` leaves out a retired node's entries, and exits 0

**Found by** the tester of the operator's tools.

**How it showed.** A read that a former voter had noted was not listed, and nothing said that a trail was missing.

**Cause.** The command asked only the present members.

**Fix.** `/v1/members` names retired offices, and `trail` counts those that retired within `--since` as missing.

**Cost.** `trail` exits 5 until then. Retirements under 0.4.0 have no date, and are not named.

**Test.** `EnrolmentTest.aTokenEndsWithALaterActAgainstItsOfficeOrItsMaker`. The test fails with the fix taken out.

Status: fixed
