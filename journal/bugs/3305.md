# 3305. Roles missed spellings that fields match

- **Found by:** a tester of 0.6.0.
- **How it showed:** `537½` missed `537 1/2`, and so did Arabic with vowels, `Alder®`, JSON text and exponents.
- **Cause:** Roles had a folding of their own, and took no whole values.
- **Fix:** `FieldSpelling` takes a value through the fields' steps first.
- **Cost:** [Revision 3](../reading-roles.md) resends the signatures of rules by roles, once.
- **Test:** The two seeded properties of `RoleAgreementTest`.

Status: fixed
