# 399. An office that an authority of 0.4.0 enrols again, after a later release revoked it, is still revoked

**Found by** the tester of the access guards. It is the rest of [365](365.md), and needs no node to go back.

**How it showed.** Every command exited 0, upgraded nodes refused the new certificate, and runs failed.

**Cause.** Release 0.4.0 signs every certificate as the first generation. No node can tell that certificate from a stolen one.

**Fix.** Nodes work only with 0.5.0 and later. `enrol` refuses an older authority before it uses the token. A voter refuses the check-in of an older node, no voter or owner calls one, no office obeys one as a voter, and `status` names it. Runs wait until it is upgraded.

**What did not work.** The cluster version cannot decide it, since a cluster of 0.5.0 may be at version 1 too ([451](451.md)). So each peer is asked for its release, once, and only at that version.
The answer to an enrolment is the same in 0.4.0 and 0.5.0, and a new field would refuse both. `enrol` therefore reads the API's public description, which lists revocations by key from 0.5.0 on.

**Cost.** A cluster of 0.4.0 upgrades through 0.5.0, or all nodes together.

**Test.** `OldReleasesTest`. The former test signed as 0.4.0 does and expected a good certificate, which no code of this release could bring about.

Status: fixed
