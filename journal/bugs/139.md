# 139. A worklist with one long field ends one voter after another

Found by: the stress tester.

How it showed: 10,000 pairs with a field of 60 KB ended two voters of three.

Cause: a batch was 10,000 pairs, whatever their bytes.

Fix: `WorklistRounds` asks each office once for each round, writes the pairs that are whole, and sizes the next round by bytes and time. The check of the fields' names reads its sample the same way, and stops once it has seen them all.

Cost: one entry in the audit trail for each round, and more round trips at a download's start. If the check of names takes over 15 s, a mistyped name gives an empty column and no refusal.

Test: `LongWorklistTest` in 128 MB, which fails without the fix. The script exits 0.

Status: fixed
