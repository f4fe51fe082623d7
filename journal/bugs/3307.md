# 3307. Names that differ in a vowel sign, or only sound alike, agreed

- **Found by:** a tester of 0.6.0.
- **How it showed:** `សុខ` equalled `សិខ`, and `王伟` equalled `汪薇`.
- **Cause:** Marks ended words, and the Latin spelling of many scripts loses tones, vowels or consonants.
- **Fix:** Marks belong to their words, and only scripts that lose next to nothing are spelt in Latin.
- **Cost:** [Revision 3](../reading-roles.md) resends the signatures of rules by roles, once.
- **Test:** `RoleAgreementTest.valuesAgreeOrDiffer`.

Status: fixed
