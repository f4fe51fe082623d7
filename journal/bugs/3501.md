# 3501. Letters typed after a save gave verdicts

- **Found by:** a tester of 6d017de1.
- **How it showed:** After Tab and Enter or a click on Save, the rest of a note replaced the verdict. After a quick key, a note such as "due to…" that had missed its field judged the next two clusters. Nothing said so.
- **Cause:** Leaving a field turned the keys on, and a key saved at once, before the page could know that it began a word. 2301, 2475 and 2821 had each closed one way there.
- **Fix:** Any submit, a withdrawal and an undo turn the keys off until Esc or a click elsewhere. A verdict's key saves only after 0.7 s without another key, and the keys then rest as long again. A letter in either time turns them off. A line shows their state and the last save, with an undo that is conditional on its revision.
- **Not chosen:** A rest alone misses the auditor who reads the next pair before typing. Esc or Enter with each verdict would close every case, but doubles the keys for every verdict.
- **What remains:** A word that begins with D, X or U and has over 0.7 s before its second letter is key for key a verdict. The line tells of it, and offers the undo. 0.7 s is a judgement, and was not measured on typists.
- **Test:** `TypingTest`, `UndoTest`. `KeysTest` now presses Esc after the keys that it types during a save, and `Browser.press` waits for a key's decision.

Status: fixed
