# 136. Commands do not enforce the HTTPS root's limit to the offices' hosts

**Found by** the tester of access.

**How it showed.** A command accepted a certificate that curl refused for its host.

**Cause.** The JDK heeds a root's name constraints only if the root stands in the path.

**Tried or considered.** Nothing was built. Putting the root in the path would enforce the limits of the admin's copy. That copy is made before the other offices enrol, so every deployment by the manual would lose its other nodes at the upgrade, and each new office until all copies were replaced.
Taking newer limits from the server would enforce nothing, since whoever can sign a certificate can sign those too.
The limit is there for browsers, which use the root for every site. A command uses it only for the cluster's own hosts, which the root's holder can vouch for in any case.

**Test.** `AuthorityTest.aCommandRefusesAHostOutsideTheRootsLimits` shows it.

Status: open (a fix would break the documented set-up; docs/access.md states the limit)
