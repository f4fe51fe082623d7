# 365. A renewal by an authority that went back to 0.4.0 gives a certificate that is revoked

**Found by** the tester of the operator's tools.

**How it showed.** An office was revoked and enrolled again during the upgrade. The authority's voter went back, and renewed it. Every upgraded node refused the new certificate, and runs failed.

**Cause.** Release 0.4.0 signs without the generation of [122](122.md), which counts as the first, and that had been revoked.

**Fix.** An office keeps its certificates if a renewal has a lower generation, and says to upgrade that voter.

**Considered.** Revoking generations only once all nodes are upgraded would bring 122 back, also in a new cluster until all have checked in. A node cannot accept such a certificate, since nothing tells it from a stolen one.

**Cost.** That office's renewals wait for the upgrade. Where 0.4.0 enrols it, or it runs 0.4.0 itself, no code of this release takes part, and it must enrol again. So the changelog says that this voter cannot go back after a revocation.

**Test.** `CertificateRenewerTest` has a running node renew with a stand-in for that voter, and finds both certificates kept. It fails with the check taken out. The tester's script needed the renewal to succeed; a copy that allows its refusal, and still demands a complete run, exits 0.

Status: fixed
