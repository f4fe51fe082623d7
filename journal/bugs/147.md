# 147. Over a thin link `export worklist --fields` always fails

Found by: the stress tester.

How it showed: nothing was sent for over 60 s, and the client gave up.

Cause: the first row waited for the fields of 10,000 pairs.

Fix: rounds start at 32 pairs, shrink when one takes 5 s, and are flushed, so a closed download also ends its fetching. The client now asks a silent node whether it still works.

Cost: see bug 139.

Test: `WorklistStreamingTest` counts the records that are fetched before the first rows are flushed. No test has a thin link. The script exits 0.

Status: fixed
