# 2884. A workbook's fraction in eighths was saved with its denominator after it

**Found by** the fixer of [2883](2883.md), in a test.

**How it showed.** Under `# ?/8`, 3 became `3/8`. Under `# ??/16`, 0.25 became `0.25/16`.

**Cause.** A fixed denominator has no place for a digit, so it counted as text after a code.

**Fix.** It belongs to the number, which is saved as a decimal like any other fraction.

**Cost.** Such cells are saved otherwise than before.

**Test.** Rows of `CellFormatTest`. Three failed without the fix.

Status: fixed
