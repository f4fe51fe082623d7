# 2056. An encrypted binary log makes every pass full

**Found by** a tester of 46065827.

**How it showed.** Each said that the log has an event that cannot be decoded.

**Cause.** The library does not know the event that starts encryption.

**Fix.** An unknown event is passed over if the server has flagged it as ignorable.

**Test.** `FollowMariaDbTest.followsAnEncryptedLog`.

Status: fixed
