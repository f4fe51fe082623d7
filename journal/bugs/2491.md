# 2491. The metrics named other credentials to a checker

**Found by** a tester of 46065827.

**How it showed.** `/metrics` gave a checker the names and expiries of its office's other credentials.

**Cause.** The filter went by office alone.

**Fix.** A clerk or checker sees only its own. A writer still sees its office's, since that is how an office watches its expiries.

**Cost.** None.

**Test.** `CredentialTermsTest.theMetricsNameNoOtherCredentialToAChecker` failed before the fix.

Status: fixed
