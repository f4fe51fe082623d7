# 755. A verdict held on the same words in an order that a role reads otherwise

- **Found by:** reading roles and maps before their release, and then on nodes.
- **How it showed:** A pair is judged. One record's `Book 12 Page 34` becomes `Book 34 Page 12`, and its office drops the judged text. The rule then takes in the role `reference`. The verdict held, although the record's tokens were not the judged ones. With the judged text at hand, it lapsed.
- **Cause:** Without the text, a digest of each field's set of words stands in for it. That shows all that a rule by fields reads. But a role reads a date, a code, an e-mail address or a column with several roles by the order of its words and the signs between them.
- **Fix:** Those digests no longer vouch for such a role. It needs an unchanged digest under a reading that had the role, through the same columns. Otherwise the pair is pending.
- **What else was considered:** A digest of each field's text. It would lapse a verdict on a name that was only written the other way round, and stored verdicts have none. Letting those digests vouch for no role at all was tried: it leaves verdicts pending after an ordinary change of map.
- **Cost:** A pair is pending, even if the column is unchanged, when a record was rewritten, its judged text is gone, and such a role is new or mapped anew. Free text is still taken to be its set of words, which overlooks a change of order across the 1,000th character, and a number that is written another way, since those digests are of canonical values.
- **Test:** `RolesTest.noVerdictHoldsOnTheSameWordsInAnOrderThatARoleReadsOtherwise`.

Status: fixed
