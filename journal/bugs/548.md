# 548. A page of records with an `id` of its own was saved as one record

**How it showed.** Lines such as `{"id":"p1","results":[...]}` gave one record each, with exit 0.

**Cause.** [460](460.md) doubted only objects without an id, and files of one object.

**Fix.** An object is refused if it has a list of objects under one of the names that services give their rows. `--all-rows` says that it is a record.

**Tried or considered.** No rule on the form is sound: a page is built like a deed with its parties, which may have ids too, and a `page` in a book. A rule on the form would also stop a nightly job only on the night that such a record comes.

**Cost.** A record with such a list, say of `items`, needs the option. A page with another name for its list still passes.

**Test.** Rows of `LoadAmbiguityTest`.

Status: fixed
