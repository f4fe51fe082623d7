# 228. `authority renew` overwrites an HTTPS key from the office's own provider

**Found by** reading the code, from a lead.

**How it showed.** The key and certificate were replaced by ones of the cluster.

**Cause.** It renewed whatever it found in the folder.

**Fix.** It renews only a certificate of nearjoin's own making.

**Cost.** None.

**Test.** `AuthorityTest.renewalLeavesAnHttpsKeyFromAnotherProvider`. It failed with the fix taken out. There is no script.

Status: fixed
