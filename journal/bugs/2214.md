# 2214. An upgrade that was repeated after a rollback began the same epoch

**Found by** the tester of the voters' fixes, with real processes.

**How it showed.** An only voter went back to just before its upgrade. A key that had been revoked since worked again, even at the office that knew.

**Cause.** The first epoch followed from the log alone. So both histories had it, and after one change each, the same version.

**Fix.** An only voter skips a random step as soon as the version has risen.

**Cost.** One more delivery of the roster at the end of an upgrade.

**Test.** `LossDuringUpgradeTest.anUpgradeThatIsRepeatedDoesNotHideARevocationFromAfterTheFirst`.

Status: fixed
