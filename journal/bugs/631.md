# 631. A verdict outlasted a corrected birth date that must agree

**How it showed.** Two records, born 1911-11-01 and 1911-01-11, were judged distinct under `qgram:2`. The second date was corrected to the first, and the judged text was compacted away. When the rule then took `same` on the date, the verdict held.

**Cause.** Without the judged text, the digests by field decide. They are of the judged rule's tokens, and the two dates have one set of 2-grams.

**Fix.** Equal q-grams do not vouch for a field that must agree. Unless a digest under the same agreement is equal too, the pair is pending.

**Tried or considered.** Storing a digest of each field's whole words as well. It doubles what a verdict stores, and does not help those already given.

**Cost.** Such a pair is also pending if the rewrite left that field alone.

**Test.** `AgreeingFieldsTest.onceTheJudgedTextIsGoneOnlyWholeWordsKeepAVerdict`.

Status: fixed
