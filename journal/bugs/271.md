# 271. Under a short `--patience`, `load` never ends on a steady thin link

**Found by** the last tester of the clients.

**How it showed.** At 256 kbit/s and `--patience 5s`, a healthy node was called silent.

**Cause.** The probe had 3 s, and queued behind the upload.

**Fix.** During an upload of over 64 KiB, a node counts as frozen only after the whole silence.

**Cost.** A node that freezes during such an upload is waited for for a minute, whatever the patience.

**Test.** `SilenceWatchTest.aShortPatienceDoesNotHurry...`. Seen to fail without the fix. The tester's script exits 0.

Status: fixed
