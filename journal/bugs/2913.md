# 2913. A file's credential of exactly 365 days could not be renewed without `--expires`

**Found by** the tester of files, on real processes. It came with the fix of [2773](2773.md).

**How it showed.** After `credential add FILE scraper --role monitor --expires 365d`, `credential renew` said that nothing shows for how long it was made. So it did after `renew --expires 365d` of one without an end.

**Cause.** Default terms are stored as none, and in a file, an end without terms now stands for release 0.5.0.

**Fix.** When a credential with an end is added to a file, changed or renewed there, its terms are stored. They say that it does not renew itself, which holds for one without terms too.

**Cost.** Such a file has version 2, which 0.5.0 cannot read, as it already had for any other lifetime. One that 46065827 made for exactly 365 days still needs `--expires` once.

**Test.** `CredentialTermsTest.aFileKeepsALifetimeOfExactlyAYear`, which failed without the fix.

Status: fixed
