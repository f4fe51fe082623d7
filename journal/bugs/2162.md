# 2162. `check` changes ids that have direction marks

**Found by** a tester of 46065827.

**How it showed.** Each mark came out as a six-character escape, also in a pipe.

**Cause.** Rows of CSV were printed as text for people is.

**Fix.** They are written as data, like those of `pairs`. No id can have a control character.

**Cost.** None.

**Test.** `CheckCommandTest.anIdKeepsItsDirectionMarks`.

Status: fixed
