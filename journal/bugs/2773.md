# 2773. A credential of 40 days from 0.5.0 was renewed for a year

**Found by** the tester of access, on real processes.

**How it showed.** After the upgrade, `credential renew` without `--expires` gave 365 days to one that an admin had made for 40, under 0.5.0 or during its upgrade.

**Cause.** Release 0.5.0 stores only when a credential ends. Missing terms stood for the default lifetime, and any change of terms wrote that down.

**Fix.** When a cluster of 0.5.0 reaches cluster version 4, or its backup is restored, the run log marks those lifetimes as unknown. So does a change or renewal in a node's file.
A renewal then needs `--expires`, once. A writer that is given `--self-renewal` renews itself for the time that it had left then.

**Cost.** In a node's file, a credential that 46065827 made with exactly `--expires 365d` is stored alike, unless it is an admin's or a writer's, and so needs `--expires` too. For this release's, see [2913](2913.md).

**What stays.** A cluster that has run 46065827 stores its default credentials just as those of 0.5.0, so nothing tells them apart. Refusing both would break the renewals that 46065827 documents. There, one of 0.5.0 is still renewed for 365 days, as that release says.

**Test.** Three cases of `UnknownLifetimeTest` failed without the fix. That of self-renewal needs the fix's new field. The marked one has what stays.

Status: open
