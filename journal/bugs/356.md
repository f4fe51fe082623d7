# 356. A file whose load broke off passes for new once it is packed or sorted

**Found by** the tester of the clients, as a lead.

**How it showed.** Loaded again in another order, it undid a correction that was made after the break.

**Cause.** Only the digest of its bytes was noted before sending.

**Fix.** That of its content is noted too.

**Limit.** A file that has both another form and other options is not known.

**Cost.** Up to five more requests for each file, and three notes where there were two, so an office keeps 15,000.

**Test.** `LoadGuardsTest.aFileWhoseLoadBrokeOffIsKnownInAnotherOrder`. It fails with the fix taken out. There was no script.

Status: fixed
