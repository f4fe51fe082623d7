# 3501. Letters typed after a save gave verdicts

- **Found by:** a tester of 6d017de1.
- **How it showed:** After Tab and Enter or a click on Save, the rest of a note replaced the verdict. After a quick key, a note such as "due to…" that had missed its field judged the next two clusters. Nothing said so.
- **Cause:** Leaving a field turned the keys on, and a key saved at once, before the page could know that it began a word. 2301, 2475 and 2821 had each closed one way there.
- **Fix:** Any submit, a withdrawal and an undo turn the keys off until Esc or a click elsewhere. A verdict's key only proposes it, and Enter saves it. Another letter turns the keys off. A line shows their state and the last save, with an undo that is conditional on its revision.
- **Tried first:** A key saved after 0.7 s without another, and the keys then rested as long. That spared the Enter, but a word with a longer pause after its first letter still gave a verdict, and no length of pause can tell the two apart. It also cost 1.4 s for each verdict.
- **Test:** `TypingTest`, `UndoTest`. `KeysTest` now presses Esc after the keys that it types during a save, and `Browser.press` adds Enter whenever the page asks for it, so a test in which keys must save nothing fails if they even propose a verdict.

Status: fixed
