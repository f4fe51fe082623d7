# 506. More writes than an office could take ended it for lack of heap

- **Found by:** repeating the measurement that showed [505](505.md), after its fix.
- **How it showed:** An office with a heap of about 500 MB was offered 3,000 single writes a second, by clients that opened a new connection for each retry. It saved 85 a second, and then ended with `OutOfMemoryError`.
- **Cause:** Jetty starts a thread for each connection that has bytes to read. The limits counted connections, and made room by closing one, which does not end its thread. So wherever requests waited before they had a slot, threads piled up without bound.
  Each took a direct buffer of 32 KiB, and direct memory ran out first. A thread dump showed 5,282 threads waiting for it in `Bits.reserveMemory`. A little later there were 9,978 threads, and stacks filled 31 MB of a heap of 96 MB.
  The budget of open writes was not the cause: release 0.5.0 had 6,037 threads at the same place, and a heap that was nearly full.
- **Fix:** `ReadingTurns` lets 64 new requests be read at once. A turn ends when the request has a slot, has been answered, or must wait for its client. A stranger's also ends before a public route runs or the voters are asked. The others wait in their sockets, still counted as silent connections, and one that is closed leaves nothing behind.
- **What else was tried:** One node, with 6,000 clients for 15 seconds, each of which reconnects within 0.4 s of a refusal. The node and the clients shared 4 cores of a machine with a load average of 45 to 100, so the rates are rough.

  | Build | Heap | Live heap | Saved a second |
  |---|---|---|---|
  | Before | 96 MB | Ran out | 132 |
  | Heap buffers in place of direct ones | 96 MB | Ran out, sooner | 4 |
  | Heap buffers and turns | 96 MB | 55 MB | 891 |
  | Turns (chosen), twice | 96 MB | 37 and 27 MB | 1,285 and 503 |
  | Turns | 64 MB | 32 MB | 705 |
  | Before | 2 GB | 42 MB | 2,083 |
  | Turns | 2 GB | 34 MB | 2,153 |

  Direct memory was a wrong guess at the cause: it was only the first place to wait.
  Two more runs, one of them of the old code, were lost to a crash of JDK 25.0.3 in `Continuation::is_continuation_entry_frame`, around a `jcmd Thread.dump_to_file`. None of the four later runs, which took no dumps, crashed.
- **Cost:** Not settled. With 300 clients and 2 GB, turns saved 2,509 and 3,393 a second at a load average near 100. The old code saved 2,989 and 5,113 at 60, and 4,474 and 6,152 at 90. Turns with heap buffers saved 5,204 and 6,130 at 44.
  The old code closed 22 to 168 of those clients' connections in 8 seconds, and turns none.
  While an office doubts its copy of the credentials, a request keeps its turn for up to 3 seconds, so 64 of them delay `/ready` too.
- **Still so:** Past the limit of silent connections, a client sees its connection closed, and no 503. No limit counts a refused request with a valid credential whose body arrives slowly. The flood was not tried over TLS or with distant witnesses.
- **Test:** `OverloadTest`.

Status: fixed
