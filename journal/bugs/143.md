# 143. Rewritten records stay on the office's heap, once for each rule

Found by: the tester of the core.

How it showed: ten rules and a million rewritten records ended an office with 256 MB.

Cause: every rewritten record got an alias, also under rules that do not cover it, and each rule's aliases stayed decoded on the heap.

Fix: a version without tokens gets no alias. Readers search the encoded file, and nothing stays on the heap between requests.

Cost: each request for records reads its rule's file of aliases. Preparing one rule still decodes all of its own.

Test: `BoundedJoinTest`, which fails without the fix. The script exits 0.

Status: fixed
