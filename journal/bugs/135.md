# 135. An unreadable file of credentials shuts out every caller, unseen

**Found by** the tester of access.

**How it showed.** After root had added a credential, every call got 500, and all checks passed.

**Cause.** The new file belonged to root. Its failure also hid the cluster's credentials, and no check looked at it.

**Fix.** A file that is replaced keeps its owner, keys too. One that cannot be read shuts out only its own holders, and is the node's problem in `status`.

**Cost.** None.

**Test.** `AuthorityTest.aKeyThatRootReplacesStaysTheNodesUsers`, which failed with the fix taken out, and `AccessCommandsTest.statusNamesAFileOfCredentialsThatCannotBeRead`. `access_unreadable_credential_file_unseen` exits 0.

Status: fixed
