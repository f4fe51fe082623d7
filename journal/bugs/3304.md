# 3304. A role read none of an office's values, unsaid

- **Found by:** a tester of 0.6.0.
- **How it showed:** With dates such as `17MAY1977:00:00:00`, a run found 0 of 40 pairs and had no note.
- **Cause:** Only records that no rule covers were counted, and the times of SAS, Oracle and DB2 hid the day.
- **Fix:** Those dates are read. Offices [count what each role cannot read](../unread-columns.md), and the run and the status name a large share.
- **Cost:** [Revision 3](../reading-roles.md) resends the signatures of rules by roles, once.
- **Test:** `ProfileCommandTest`, `ColumnWatchTest` and `RoleAgreementTest.valuesAgreeOrDiffer`.

Status: fixed
