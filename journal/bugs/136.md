# 136. Commands do not enforce the HTTPS root's limit to the offices' hosts

**Found by** the tester of access.

**How it showed.** A command accepted a certificate that curl refused for its host.

**Cause.** The JDK's `PKIXValidator` makes each trust anchor without its name constraints, and `PKIX` refuses an anchor that has some.

**Tried and failed.** Each way was run with the JDK's validator, against a copy of the root from step 2 of the manual, which names only the first voter.

| Way | The first voter | An office that enrolled later | A host that the root never listed |
|---|---|---|---|
| As now | Accepted | Accepted | Accepted |
| The limits on the trust anchor | "Not supported" | The same | The same |
| The root in the path | Accepted | **Refused** | Refused |
| Newer limits from the server | Not run | Not run | **Accepted**, since whoever signs a certificate can sign those too |

**Why no fix keeps those copies working.** The last two columns are the same input: a certificate under the root's key, with the same extensions, for a host that the copy lacks. Any check that refuses one refuses the other.
So every deployment by the manual would lose its other nodes at the upgrade, and each new office until all copies were replaced. Asking a listed host for the new limits fails while that voter is down, and whoever has the key can pose as it.

**A second attempt, on real processes.** The JDK does enforce the limits if they are given as the server certificate's own conditions: `X509CertSelector.setNameConstraints`, through `PKIXBuilderParameters.setTargetCertConstraints`. That takes ten lines in `TlsContexts`.
On four offices that were set up by the manual, commands then did just what curl did with the same copy:

| The admin's copy of the root | curl | Commands with the check | Commands as now |
|---|---|---|---|
| From step 2 | Reaches only the first voter | Exit 4 for a write to another office, for `trail`, and for `status` while the first voter is paused | All exit 0 |
| A fresh one | Reaches all | All exit 0 | All exit 0 |

So the check would need an upgrade step, and a new copy on every admin's machine after each enrolment. A copy that was forgotten might show only when the first voter fails.

**Fix.** The break was put off once, since a command uses the root only for URLs that it was given. It is made now, with a way to spare new clusters its cost: `authority init --domain` limits the root to a domain or network from the start, so its copies hold for later offices.
`LimitedRoots` checks the server's names after the JDK has validated the chain. Each root in the file counts with its own limits, which one set of conditions on the validator could not express.

**Cost.** A copy of the root that is older than an office's enrolment no longer reaches that office. The message says to take a fresh one.

**Test.** `AuthorityTest.aCommandRefusesAHostOutsideTheRootsLimits` and `aCopyOfTheRootHoldsForLaterHostsOnlyInItsDomains`.

Status: fixed
