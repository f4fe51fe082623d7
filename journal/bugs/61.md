# 61. Filters and links lead elsewhere than they say, or break a tab

**Found by** the tester of the review page.

**How it showed.** D changed a filter that had just been chosen; links kept hidden filters; a limited auditor was stuck on an error in Findings; Compare trimmed ids.

**Cause.** Menus kept the focus, links were built on the whole present address, and Findings shared the filter `office` unchecked.

**Fix.** A menu gives up the focus unless it is being worked by keys. Links of rules and charts keep only the result. Findings ignores an office that is not the user's. A clerk's rule names are no links. Compare takes ids as typed.

**Cost.** None.

**Test.** `KeysTest` and `ChangingUsersTest`. There is no script.

Status: fixed
