# 357. An old file of which 0.4.0 dropped a last row passes for new in another form

**Found by** the tester of the clients, as a lead.

**How it showed.** A last row with the id `SUM` is a record today. As an id that the office had never held, it let the old file undo corrections.

**Cause.** The fix of [225](225.md) assumed that 0.4.0 saved every row. It [left out](89.md) up to five that looked like footers.

**Fix.** Up to five added rows that have one of the words of those footers prove nothing.

**Tried or considered.** Always asking for six new ids would refuse many small nightly files.

**Cost.** A small file whose only new rows have such a word may need `--new-files`.

**Test.** `LoadGuardsTest.aNightlyFileNeedsNoOption...`. It fails with the fix taken out. There was no script.

Status: fixed
