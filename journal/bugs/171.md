# 171. A renewal under a fast clock shuts an office out

**Found by** the tester of access.

**How it showed.** The new certificates were not valid yet, so clients refused the node, and it could not restart.

**Cause.** Certificates started by the authority's clock, and the office did not look.

**Fix.** A node's certificate starts with the root, and a widened HTTPS root keeps its dates. An office keeps its certificates unless the new ones hold now. The authority's voter renews its own again once its clock is right, and `status` names a certificate that does not hold.

**Cost.** An HTTPS certificate cannot start early, since Apple refuses one of over 825 days. So renewals wait while the clock is ahead.

**Test.** `AuthorityTest.aNodesCertificateStartsNoLaterThanItsRoot`, which failed with the fix taken out. Only the script covers the refusal, and nothing the second renewal. `access_renewal_under_a_fast_clock_shuts_office_out` exits 0.

Status: fixed
