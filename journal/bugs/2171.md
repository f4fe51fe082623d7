# 2171. The OpenAPI document lacks JSON Lines, and shows needed fields as optional

**Found by** a tester of 46065827.

**How it showed.** Pairs and exports answered with a type that it did not list, and bodies that it allowed got 400.

**Cause.** The document is written by hand, and no test held these parts.

**Fix.** It lists JSON Lines for pairs and both ways to export, and the needed fields of five bodies. A revocation has no field that it always needs.

**Cost.** None.

**Test.** `DocumentedAnswersTest.itHasJsonLinesAndTheFieldsThatABodyNeeds`.

Status: fixed
