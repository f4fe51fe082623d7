# 2494. The trail kept whatever an admin's call carried

**Found by** a reading of the code after [2153](2153.md) and [2165](2165.md).

**How it showed.** A stray field of a refused call stayed in the trail for good, and so did a secret that was sent in place of its hash.

**Cause.** Admins' bodies were noted whole, and other roles' changes only if their route asked for it.

**Fix.** Every change is noted unless its route has a history of its own, and of its body only the declared fields. Writes of records stay in the store's log alone.

**Failed attempt.** The first fix read every change's body ahead of its handler, even with no field to note. `StalledUploadTest` hung on that.

**Cost.** A mistyped field no longer shows in the trail.

**Test.** `TrailOfEveryCallTest.onlyDeclaredFieldsAreNotedAndNoSecretInPlaceOfItsHash` failed before the fix.

Status: fixed
