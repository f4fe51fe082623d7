# 163. `voter restore` could not send a large file over a thin link

Found by: the tester of the operator's tools.

How it showed: each try timed out after 60 s, while the upload flowed.

Cause and fix: those of [102](102.md). The client's timeout counted the whole request, and now counts silence.

Cost: those of 102: three optional headers, and a probe during each silence.

Test: those of 102. With the time counted from the attempt's start again, `SilenceWatchTest.anUploadThatKeepsArrivingIsNeverCutOff` fails. Script: exited 0 when 102 was fixed.

Status: fixed
