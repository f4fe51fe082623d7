# 2007. An office kept a roster that its only voter had lost

**Found by** a tester of 46065827, with real processes.

**How it showed.** The voter went back to before `--witnesses 0`, and made another change. An office that had been down went on without witnesses, while `status` called it told.

**Cause.** Both rosters had one version, and nodes compare only that.

**Fix.** An only voter renumbers the roster at each start. See [lost rosters](../lost-rosters.md).

**Cost.** Every member is sent the roster after such a start, as before.

**Test.** `ForgottenRostersTest.aLaterChangeDoesNotPassForALostOne`.

**Script.** Our copy gives `office confirm` when `status` asks for it. It still fails on 46065827.

Status: fixed
