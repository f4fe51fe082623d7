# 548. A page of records with an `id` of its own is saved as one record

**How it shows.** Lines such as `{"id":"p1","results":[...]}` give one record each, with exit 0.

**Why it stays.** A page is built like a deed with its parties, which may have ids too. An object with an id is a record by definition, whatever is nested in it.

**Tried.** Refusing an object with a list of objects under `results`, `items`, `data` or five more names. That refused ordinary records with such a list, which had always loaded, and stopped a nightly job only on the night that one came. Pages with another name still passed. It was taken out again. [2425](2425.md) judges the whole file instead.

Status: not a bug
