# 2318: Roles showed as bare keys and codes

**Found by** a tester of 46065827, in Chromium. A row read `name_sound D612 B241`, above an unlabelled column. A worklist refused a role without saying why.

**Cause.** The page printed the API's names.

**Fix.** Roles and their columns have labels, and the worklist's refusal asks for columns.

**Cost.** None.

**Test.** `RulesPageTest`, whose expected rows now have the labels.

Status: fixed
