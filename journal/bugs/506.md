# 506. More writes than an office can take end it for lack of heap

- **Found by:** repeating the measurement that showed [505](505.md), after its fix.
- **How it shows:** One office with a heap of about 500 MB was offered 3,000 single writes a second, on a machine with a load average of 120. It reached its limit of open writes, and the clients opened a new connection for each retry.
  It saved 85 a second, closed over 100,000 connections, and then ended with `OutOfMemoryError`. In another run, with a longer warm-up, it took that rate without a refusal.
- **Cause:** Not known; no heap dump was taken. The budget of open writes was 61 MiB. A guess is the buffers of connections that wait for the limiters' lock, or whose refused body is still being read, since no limit counts those.
  Nor is it known whether release 0.5.0, with its 64 open writes, would end too.
- **Why it stays:** No fix was tried.
- **Test:** None.

Status: open
