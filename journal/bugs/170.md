# 170. A failing source left `voter replace` half done

Found by: the tester of leads.

How it showed: the new voter served results, but "has not caught up as a voter yet".

Cause: any problem in the office's health counted as being behind.

Fix: a voter's overview says whether it holds the log and its files, and only that is waited for.

Cost: one more field in a voter's overview. A joining voter of 0.4.0 lacks it, and is judged by its health as before.

Test: `LostVotersTest.anOfficeWhoseSourceFailsCanBecomeAVoter`. The test fails with the fix taken out. Script: exits 0.

Status: fixed
