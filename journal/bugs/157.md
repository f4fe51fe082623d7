# 157. With large rules, the list of runs answers 413

Found by: the tester of state.

How it showed: 400 reports with rules of 13 KB passed a control message's limit.

Cause: each report repeats the rules, and the list was one message.

Fix: `RunPages` asks in answers of about 256 KiB, from cluster version 2 on.

Cost: a long list is several confirmed reads, and not one snapshot.

Test: `RunPagesTest`, which fails without the fix. The script exits 0.

Status: fixed
