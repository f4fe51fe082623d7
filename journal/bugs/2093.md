# 2093. Labels lost their ids on the way through an export

- **Found by:** a tester of 46065827.
- **How it showed:** `-12/B` came back with the apostrophe that guards formulas, and was left out. Bytes of windows-1252 were blamed on the id.
- **Cause:** Cells were taken as they stood, unchecked.
- **Fix:** `FormulaGuard.undone` removes a guard if guarding would give that very cell, and answers are saved guarded. Cells are trimmed and checked as in `load`.
- **Cost:** A file cannot label an id that ends in a space. It is reported as left out.
- **Test:** `LabelsFileTest.anIdSurvivesAnExportAndAnAnswer`.

Status: fixed
