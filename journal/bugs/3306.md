# 3306. An era's year passed for the day

- **Found by:** a tester of 0.6.0.
- **How it showed:** `平成13年5月17日` was read as 2017-05-13.
- **Cause:** The words beside three numbers were ignored.
- **Fix:** `MarkedDate` reads the marks of year, month and day, and the eras of Japan and Taiwan. A short year beside marks without an era, or beside an unknown word, gives no value.
- **Cost:** [Revision 3](../reading-roles.md) resends the signatures of rules by roles, once.
- **Test:** `RoleAgreementTest.valuesAgreeOrDiffer`.

Status: fixed
