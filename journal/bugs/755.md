# 755. A verdict held after a rule took in a role whose words had changed

- **Found by:** reading roles and maps before their release, and then on nodes.
- **How it showed:** A pair is judged. One record's `Book 12 Page 34` becomes `Book 34 Page 12`, or `Lot 12.10` becomes `Lot 12.1`, and its office drops the judged text. The rule then takes in that column's role. The verdict held, although the record's tokens were not the judged ones. With the judged text at hand, it lapsed.
- **Cause:** Without the text, a digest of each field's set of canonical words stood in for it. That shows all that a rule by fields reads. But a role reads the text: by its order, its signs, its spelling of numbers and its first 1,000 characters.
- **Of the same kind:** An unchanged part of a role, such as `birth_year`, vouched for the whole. And `St` rewritten as `Street` lapsed a verdict, although the role reads both alike.
- **Fix:** A verdict under a rule by roles keeps a digest of each field's text instead, in as many bytes. In each office, each role needs the judged text in its columns, or the judged tokens under the judged rule, if that read as much of it through the same columns. Otherwise the pair is pending. Digests of words say nothing of a role, either way. `FieldEvidence` has all of it.
- **What else was tried:** The first fix listed the roles that read words in order, and still trusted the others. That was a guess about the normal forms, and wrong for numbers and long texts. Letting digests vouch for no role leaves verdicts pending after an ordinary change of map. Digests of texts alone would do so for a name that was only written the other way round.
- **Cost:** A verdict given under a rule by fields is pending once that rule names roles, if a record was rewritten in any way and its judged text is gone.
- **Left as designed:** A rewrite that keeps the tokens which the judged rule compares is the judged record. So the verdict also holds on it under fewer fields, even if a word had moved between those.
- **Tests:** `RolesTest.aVerdictHoldsUnderOtherRolesOnlyOnEvidence` and `noVerdictHoldsOnTheSameWordsInAnOrderThatARoleReadsOtherwise`.

Status: fixed
