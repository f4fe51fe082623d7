# 2028. A newcomer that died during `voter add` jammed the voters

**Found by** a tester of 46065827, with real processes.

**How it showed.** `voter replace` then failed with an internal error, and left six voters that no command could change.

**Cause.** The roster was one voter ahead of Raft. The replacement asked Raft for the whole roster, which was two steps away, and had the dead node in it.

**Fix.** It adds only the voters that stay, one at a time. A newcomer that never got the log can always be given up.

**Cost.** None.

**Test.** `LostVotersTest.aNewcomerThatIsLostBeforeItHasTheLogCanBeReplaced`.

Status: fixed
