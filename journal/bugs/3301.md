# 3301. `A.G. Harker` equalled `M.S. Harker`

- **Found by:** a tester of 0.6.0.
- **How it showed:** Complete runs paired strangers, and `Sá` agreed with nothing.
- **Cause:** Every word that spelt a title or a legal form was dropped, wherever it stood.
- **Fix:** `NameForm` judges each by its place among the words of all the name's columns, and keeps it in doubt. It also knows `A/S`, `Pvt` and `L. L. C.`
- **Cost:** [Revision 3](../reading-roles.md) resends the signatures of rules by roles, once.
- **Test:** `RoleAgreementTest.valuesAgreeOrDiffer`.

Status: fixed
