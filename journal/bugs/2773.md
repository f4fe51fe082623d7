# 2773. A credential of 40 days from 0.5.0 was renewed for a year

**Found by** the tester of access, on real processes.

**How it showed.** After the upgrade, `credential renew` without `--expires` gave 365 days to one that an admin had made for 40, under 0.5.0 or during its upgrade.

**Cause.** Release 0.5.0 stores only when a credential ends. Missing terms stood for the default lifetime, and any change of terms wrote that down.

**Fix.** When a cluster of 0.5.0 reaches cluster version 4, or its backup is restored, the run log marks those lifetimes as unknown. So does a change or renewal in a node's file.
A renewal then needs `--expires`, once. A writer that is given `--self-renewal` renews itself for the time that it had left then.

**Cost.** In a node's file, a credential that 46065827 made with exactly `--expires 365d` is stored alike, unless it is an admin's or a writer's, and so needs `--expires` too. For this release's, see [2913](2913.md).

**After 46065827.** That build stores its default credentials just as those of 0.5.0, and so does 0.6.0 for an auditor. But every credential that was added at cluster version 4 has a revocation key.
When the version rises to 5, each without a key that lasts exactly a year gets an unknown lifetime, and so needs `--expires` once. During that upgrade, the voter that takes the call asks for it.
A writer that an admin has allowed to renew itself keeps its year: refusing would stop its feed, and it could renew itself without end anyway.

**Test.** `UnknownLifetimeTest`. Its case of the third version was expected to fail, and now goes on to version 5, since version 4 must apply entries as 0.6.0 does.

Status: fixed
