# 2301: Typing on after Enter saved verdicts

**Found by** a tester of 46065827, in Chromium. A first name typed after a surname and Enter judged four unread clusters.

**Cause.** Every form left its field on Enter, so that N would work next. A note without a verdict lost the focus too, because the browser's check moved it to a radio button, where keys counted.

**Fix.** Enter keeps the focus, the page itself asks for the missing verdict, and radio buttons count as fields. Keys stay off until the auditor leaves the field, also if the page removes it. A search field that is drawn again keeps what was typed meanwhile. Leaving the field only after a save was considered and rejected: the second line of a note would still act as keys.

**Cost.** One more key, Esc, between a note and the next cluster.

**Test.** `TypingTest`. `FindingRecordsTest` expected N to work straight after Enter, and now presses Esc between them.

Status: fixed
