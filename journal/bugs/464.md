# 464. `--escapes` did nothing in a file with commas

**How it showed.** MySQL's `\"` was refused, and its `\n` glued an N to the next word.

**Cause.** The option held only for tabs.

**Fix.** It holds for any delimiter. Without it, the note on escapes and the message on quotes name it. Every other option was checked too: those for CSV are refused with JSON, as are `--no-utf8` without an encoding, `--last-wins` with `--row-numbers`, and a `--delimiter` that contradicts a `sep=` line. `--null` now holds for a JSON number.

**Cost.** A script with such an idle option must drop it.

**Test.** Rows of `LoadAmbiguityTest`.

Status: fixed
