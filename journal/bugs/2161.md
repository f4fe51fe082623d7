# 2161. A self-renewal that cannot be saved counts as done

**Found by** a tester of 46065827.

**How it showed.** With the secret's file mounted by itself, the cluster listed a new expiry while the writer's secret ran out.

**Cause.** The cluster heard of the successor before anything showed that it could take the file's place.

**Fix.** Before a successor is made, the file is replaced by a copy of itself. If that fails the cluster is not asked, so the old expiry and its warning stay. A file that becomes unreplaceable between the two renames has its working secret in `FILE.next-*`.

**Cost.** One more small write for each renewal.

**Test.** `UnreplaceableSecretTest`.

Status: fixed
