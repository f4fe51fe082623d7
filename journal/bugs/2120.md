# 2120: Checks at two owners deadlock

**Found by.** A tester of 46065827. Four `check` commands at each of two owners never ended, and no run completed.

**Cause.** A connection had 256 places for all calls. Each side's probes took them all, and each probe's handler needed one to call the asker back.

**Fix.** Each route has its own 128 places, and a wait for one ends after ten minutes. The call's patience was not used as that limit: for checks it is three seconds, which a merely busy owner exceeds.

**Cost.** Half as many calls of one route to one peer at once. Not timed.

**Test.** `TlsTransportTest.handlersThatCallBackAreAnsweredWhileBothEndsAreFullOfCalls`. The tester's script and its control pass.

Status: fixed
