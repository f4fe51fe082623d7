# 2442. A load that had changed nothing yet undoes a save of the same text

**Found** while fixing 2441.

**How it shows.** A load breaks off before its first change, a record is saved as it stands before any other changes, and the repeated load overwrites it.
By the code, so does a first load if the save falls between the command's start and its first call.

**Cause.** A file's note holds only a sequence number, which cannot tell the touches before it from those after it.

**Considered.** Counting all touches at that number as later would refuse the repeat wherever last night's load ended in unchanged records. The note needs the last touch too, and a write a way to name it. Nothing is built.

**Test.** `LoadGuardsTest.soItDoesIfNothingElseWasWrittenSinceTheFirstTry`, marked.

Status: open
