# 179. A late first attempt of `erase` erases a newer record

Found by: the second testers of the core, the clients and the operator's tools.

How it showed: `erase` failed over and ended, the id was written again, and the first voter then deleted and blanked the new record.

Cause: keys were in one voter's memory, and the office deleted whatever the id held before anything was logged.

Fix: `DeletionStep` first logs the office's last write under the call's key, through the fence of bug 178. The first bound stays, and the office deletes only up to it, so even a delayed message between nodes spares a newer record.

Cost: one more call and entry for each erasure. A write of the id in the instant between the two makes the receipt incomplete. Until the cluster version is 2, only the look at the client's connection holds.

Test: `LateChangeTest`, which fails without the fix. All three scripts exit 0.

Status: fixed
