# 3308. Different phones and title numbers agreed

- **Found by:** a tester of 0.6.0.
- **How it showed:** `+1 212 555 0142` equalled `+1 312 555 0142`, and `NGL123456` equalled `EGL123456`.
- **Cause:** A phone was its last nine digits, and a reference only its numbers.
- **Fix:** `PhoneForm` keeps the whole national number, and `ReferenceForm` drops only labels.
- **Cost:** [Revision 3](../reading-roles.md) resends the signatures of rules by roles, once.
- **Test:** `RoleAgreementTest.valuesAgreeOrDiffer`.

Status: fixed
