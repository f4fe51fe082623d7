# 449. A write was acknowledged although no other node knew of it

- **Found by:** a stress script, which cuts an office off, writes 20 records to it, and then puts both its disks back as a restored virtual machine's would be.
- **How it showed:** The next run was complete, lacked the 20 acknowledged records, and stated no loss. Each failover opened the same hole at every office, for 18 to 41 s.
- **Cause:** When no voter answered for 3 s, the office acknowledged all the same. [Lodging positions](../lodging-positions.md) shows that nothing can detect such a loss afterwards.
- **Fix:** Such a write gets 503 with `Retry-After`. Later ones are refused before they are saved, until the saved one is witnessed; `status` and `/ready` say so, and reads go on.
  An answer waits for all that the store holds, not for the request's own changes. So a repeat that changes nothing is refused too, and so is the report of a `sync` pass that found nothing to send.
- **What else was tried:** Nothing: the only other witness would be the client.
- **Cost:** An office that is cut off takes no writes, unless the setting `witnesses` is 0. Until every node is upgraded, nor does any office during a failover; [witnesses](../witnesses.md) end that.
- **Test:** `UnwitnessedWritesTest`, and `RollbackSimulationTest`.

Status: fixed
