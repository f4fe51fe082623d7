# 113. A revoked writer goes on in an open request

**Found by** the tester of access.

**How it showed.** Lines sent a minute after the revocation were saved. An export link outlived its credential too.

**Cause.** The credential and the write gate were asked once, at the start.

**Fix.** A `Permit` checks the credential at each read of the body, before each batch is saved, and every 32 KB of an answer or link. Each batch asks the gate again.

**Cost.** A look-up in memory for each check. Lines that had arrived but were not yet saved are refused too.

**Test.** `PermitTest` and `ExportEndpointsTest.aLinkEndsWithTheCredentialThatMadeIt`. It failed with the fix taken out. `access_revoked_writer_goes_on_in_an_open_request` exits 0.

Status: fixed
