# 852: The feed cannot be read after a run's number

Status: fixed

**How it shows.** `changes --after 1` exits 2, though a webhook's message gives only that number. The sort of each change was under `change`, and scripts expect `kind`. No release had this.

**Fix.** `after` takes a run's number, or 0, and the field is `kind`. A run that the table does not list gets `CURSOR_EXPIRED`: it may be of a history that a restore has lost, and going on from the next run would leave the reader with entities that no longer exist.

**Tests.** `EntityApiTest`.
