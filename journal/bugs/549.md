# 549. An option with a mistyped column did nothing, and `load` exited 0

**How it showed.** `--exclude updatedAt` saved `updated_at`, and `--date-columns filled` left the dates, each with only a note. `--exclude owners.phone` found nothing in a list of owners.

**Cause.** One option serves a whole folder, whose files may differ, so a missing column was never a fault. Paths led only through objects.

**Fix.** A column that no file of the load has is refused, and `--optional-columns` lifts that. Paths lead through lists.

**Tried or considered.** Refusing for JSON of any size. JSON leaves out an empty field, so a small nightly file would fail on the night that no record has it. A file counts as evidence from 1,000 records on, which a first load has.

**Cost.** A job that gives the same options to loads of different tables needs the new option. A small JSON file still gets only the note. Of another office's JSON, the first 1,000 records are asked.

**Test.** `NamedColumnsTest`, and `LoadAmbiguityTest`.

Status: fixed
