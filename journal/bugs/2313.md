# 2313: A withdrawn link showed as in effect

**Found by** a tester of 46065827, in Chromium. After a reload, an entity's pane offered to withdraw it again.

**Cause.** The pane showed the links as its run had them.

**Fix.** It looks each one up among the present links.

**Cost.** One call for each link of the open entity.

**Test.** `EntitiesPageTest`.

Status: fixed
