# 2163. A file of labels gets ids as formulas

**Found by** a tester of 46065827.

**How it showed.** `trial --ask --labels` wrote `=SUM(A1:B1)` as it was.

**Cause.** `LabelsFile` did not use the guard of the other CSV files.

**Fix.** It guards what it appends, and takes the guard off what it reads.

**Cost.** None.

**Test.** `LabelsFileTest.anAnswerWritesNoFormula` and `anIdSurvivesAnExportAndAnAnswer`.

Status: fixed
