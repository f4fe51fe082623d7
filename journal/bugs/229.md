# 229. The credentials can outgrow the message that carries them

**Found by** reading the code, from a lead.

**How it showed.** Auditors' lists of offices had no bound in all. Past 500,000 names no office could fetch its share, and so none could learn of a revocation.

**Cause.** Only the number of credentials was limited.

**Fix.** An addition is refused if the whole would not fit one message.

**Cost.** Each addition encodes all credentials once.

**Test.** `ClusterCredentialsTest.theCredentialsStayWithinWhatAnOfficeCanFetch`. It failed with the fix taken out. There is no script.

Status: fixed
