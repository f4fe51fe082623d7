# 2424. A mistyped `--exclude` saves the column of a small JSON file

**Found by** a tester of 46065827.

**How it showed.** `--exclude updatedAt` saved `updated_at` in a file of under 1,000 records, with only a note.

**Cause.** A small file may rightly lack an optional field, so its absence was no evidence.

**Fix.** It is refused if the file has a field or path that differs only in separators or by one letter. `--optional-columns` lifts that.

**Tried or considered.** Refusing every absent name: see [549](549.md).

**Test.** Rows of `LoadAmbiguityTest`, seen to fail without the fix.

Status: fixed
