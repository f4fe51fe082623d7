# 473. `sync` reads a day-first database's dates month first

**How it showed.** `WHERE filed < '01/04/2019'` gave 2 rows where psql gave 89, and a view's `'03/04/2019'::date` was saved as March 4.

**Cause.** The driver sends `DateStyle=ISO` as it connects, which overrides `ALTER DATABASE` and `ALTER ROLE`.

**Fix.** The order is looked up and set before the query is parsed. The style cannot be set, so rows that depend on it are refused. A `TimeZone` in the URL's `options`, which the driver overrode too, now counts. Cached plans are discarded after each change of a setting: a function's literal kept the first zone that was tried, and hid that the rows depend on it.

**Tried or considered.** See [doubtful readings](../doubtful-readings.md).

**Cost.** A view or query runs twice more, only where the style is known not to be ISO.

**Test.** `SyncPostgresTest.textIsReadAsADate...`, `rowsThatDependOnHow...`, `aZoneInTheUrlCounts` and `aZoneThatOnly...`.

Status: fixed
