# 2752. A retired office's last writes go with its witnesses

**Found by** reading the code.

**How it showed.** An office wrote after the voters had read its witnesses, and before its retirement was logged. Those witnesses were then replaced, or the voters restored from a later backup.
The office joined again on older disks, and no loss was found.

**Cause.** A witness's departure and the voters' backup each save what witnesses hold, but only for members. A retired office's former witnesses are still the only ones that know of its last writes.

**Fix.** Both also cover the retired offices. Reading once more after the retirement would have missed an office that writes on because it has not heard of it, and a voter that fails in between.

**Cost.** A backup, and the departure of one of its witnesses, ask about each retired office. If those witnesses are gone, that waits as long as a write does.

**Test.** `WitnessesTest.norIfItWroteAsItRetiredAndItsWitnessesAreGone` failed in both cases before.

Status: fixed
