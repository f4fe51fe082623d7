# 110. `pairs | head` exited 8 in German

- **Found by:** the tester of clients.
- **How it showed:** "The output is incomplete".
- **Cause:** The system's English words for a broken pipe were looked for.
- **Fix:** `Terminal` breaks a pipe of its own, and compares the words.
- **Cost:** None.
- **Test:** `MainTest.aClosedPipeEndsACommandQuietly`, which shows the bug only under a translated C library. With `LC_ALL=C.UTF-8 LANGUAGE=de`, it fails without the fix.
- **Script:** `clients_closed_pipe_exits_8_in_german` exits 0.

Status: fixed
