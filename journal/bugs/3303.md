# 3303. A flat's number passed for the postcode

- **Found by:** a tester of 0.6.0.
- **How it showed:** `FL 32225, Apt 3202` gave 3202, and `SW1A  1AA` gave nothing.
- **Cause:** The last number of a likely shape was taken.
- **Fix:** `AddressLine` passes over numbers after a label or beside a street, takes any white space, and tells a town's first letters from a Dutch code's.
- **Cost:** [Revision 3](../reading-roles.md) resends the signatures of rules by roles, once.
- **Test:** `RoleAgreementTest.aLineGivesThePostcodeThatAColumnOfItsOwnWould`.

Status: fixed
