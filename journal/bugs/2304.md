# 2304: One click withdrew a colleague's link

**Found by** a tester of 46065827, in Chromium. The link and its note went without a question.

**Cause.** The button called the API directly, although links have no history.

**Fix.** It asks first, naming the author and the note. It does so for one's own link too, whose note is as lost.

**Cost.** One more click.

**Test.** `LinkFormTest`. `EntitiesPageTest` now answers the question.

Status: fixed
