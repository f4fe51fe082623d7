# 567. A run stands still after an erasure has reached a waiting owner

**How it showed.** An erasure reached an owner late, while a run waited for an office. The run stood for about 90 s after that office was back, and still called it unreachable. Its pairs were exact.

**Cause.** An erasure closes the owner's cells. The leader had a poll held at one of them, which nothing woke, so it assigned the cell again only when the poll ran out.

**Fix.** Closing a cell ends its polls with `STATE_LOST`, as a restart does.

**Cost.** None.

**Test.** `StatusBoardTest`.

Status: fixed
