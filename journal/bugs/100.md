# 100. A JSON wrapper, a subtotal and a mistyped `--exclude` passed in silence

- **Found by:** the tester of files and reports.
- **How it showed:** A wrapper with an `id` was one record, a `Subtotal` row was saved, and the option did nothing.
- **Cause:** Nothing looked for them.
- **Fix:** A document that is one object with a list of objects is refused, and so is a subtotal between records. JSON gets the note that CSV has about a name that no record has.
- **Cost:** A `.json` file of one record with a list of objects must be put in `[ ]`.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** There is no script.

Status: fixed
