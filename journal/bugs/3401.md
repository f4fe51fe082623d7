# 3401. A mapped page that the disk cannot read ended the process

**Found by** a review of the design, which truncated a result's file under a voter.

**How it showed.** The JVM died of SIGBUS. Other reads threw `InternalError`, and the file was not marked for repair.

**Cause.** The JVM turns that signal into an error only in the code that it knows to touch raw memory. We tried each kind of access on JDK 25, cold and after 1.5 million calls:

| Access | Cold | Compiled |
|---|---|---|
| `CRC32C.update` (the review's trial) | Dies | |
| A vector load | Throws | Dies |
| A read of a number, a copy, a fill, `mismatch` | Throws | Throws, but perhaps after the `try` around it has been left |

**Fix.** No checksum and no vector reads mapped memory any more. They read a copy.

| Mapping | On an unreadable page |
|---|---|
| Results, verdicts and entities (`PagedFile`) | The file counts as damaged, and is fetched from another voter. If the error comes late, that request fails, and the page's next check finds it within a second |
| A leader's `Scratch` | The run fails |
| The indexes of postings (`MappedArray`) | The file counts as lost, and is built again |
| `Pages` | The call fails. They last for one round |
| The indexes of checks | That check is not whole, and the indexes are built again |
| `WriteBehind` | It reads nothing |

The same review found that each rule's `Scratch` could take 30,000 mappings, where Linux allows a process 65,530. They now share that number.

**Cost.** A copy of 4 KiB for each page's check, and of the columns that a check counts. Neither was timed.

**Test.** Without the fix, `UnreadablePageTest` fails, and `MappedArrayTest` and `VectorCounterTest` end the JVM. `ScratchTest` has the allowance. The rebuilding of the indexes of checks has no test, since their files have no name by which to cut them.

Status: fixed
