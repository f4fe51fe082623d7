# 142. An office exits again and again when one round of questions covers large records

Found by: the tester of the core.

How it showed: 8,500 parcels of 140 KB ended an office with 1 GB at each try.

Cause: `VersionReader` returned all of a round's records in one list.

Fix: it hands over one at a time, and `Answering` and `NamedRecords` keep only their answers.

Cost: none measured.

Test: `BoundedJoinTest` in 96 MB, which fails without the fix. The script exits 0.

Status: fixed
