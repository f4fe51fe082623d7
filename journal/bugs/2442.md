# 2442. A load that had changed nothing yet undoes a save of the same text

**Found** while fixing 2441.

**How it showed.** A load broke off before its first change, a record was saved as it stood, and the repeated load overwrote it. So did a first load, if the save fell between the command's start and its first call.
So did a write under the `sequence` and `mark` of a bulk answer, if the save came after that answer.

**Cause.** In each case a sequence number stood for a moment. It cannot tell the touches before that moment from those after it.

**Fix.** The office gives its last touch beside its sequence number, also for a moment in the past. A file's note keeps it, and the load's writes name it as `touch`.
The mark of a bulk answer has the touch of that time, and an `after` vouches only for the touches before its write.

**Considered.** Counting all touches at that number as later would refuse the repeat wherever last night's load ended in unchanged records.
A new field in the note would make earlier releases refuse the note and the register. So the touch is in `modified_millis`, which has been 0 since 0.5.0.

**Cost.** A note by an earlier `load` has no touch, so its file's repeat leaves alone all records that were saved unchanged since the upgrade, and names them.

**Test.** `LoadGuardsTest.soItDoesIfNothingElseWasWrittenSinceTheFirstTry` and `soDoesASaveOfTheSameText`, and `ConditionalWriteTest.theMarkOfABulkAnswer...`. All failed without the fix.

Status: fixed
