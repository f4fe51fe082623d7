# 175. A renewal drops an API certificate's other hosts

**Found by** the tester of access.

**How it showed.** With an IPv6 address in its `api`, the office lost its second host.

**Cause.** Hosts were compared as text, and a certificate without the member's host lost all others.

**Fix.** They are compared as addresses, or without letter case. A certificate that lacks the member's host gains it, and loses only other members' hosts.

**Cost.** None.

**Test.** `EnrolmentTest.aNodeRenewsCertificatesThatEndSoonByItself` and `AuthorityTest.hostsAreComparedAsHostsAndNotAsText`. Both failed with the fix taken out. `access_renewal_drops_the_apis_other_hosts` exits 0.

Status: fixed
