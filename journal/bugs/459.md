# 459. A compressed download that broke off unpacks as whole

**Found by** reading the code.

**How it shows.** HTTP marks the answer as broken, but a client that saves it and ignores that gets a file which `zstd -d` takes, with pairs missing.

**Cause.** The compressor was closed on failure too, which writes the frame's end. The gzip of exports did not do that itself, but would have for a body that closes its stream, and it kept its native memory after a failure.

**Fix.** Both go through `CompressedBody`. It hides `close` from the body, and after a failure closes the compressor into nothing.

**Cost.** None.

**Test.** `CompressedBodyTest`.

Status: fixed
