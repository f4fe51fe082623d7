# 2364: Writes wait without end for a hung disk

**Found by.** Ourselves, while fixing [2124](2124.md).

**Cause.** A node with a hung disk left the cluster, but its API still took calls, whose threads then waited for the disk.

**Fix.** Once the disk counts as hung, new changes get 503 at once. `StuckCalls` answers any call that has waited five seconds with 503 too, and says that its change may still take effect.
On real processes, the write that met the hang was answered after 46 s, and the next at once. Writes went on when the disk did.

**Test.** `HungDiskCallsTest`, which failed before.

Status: fixed
