# 3770. A join of `pairs` with an export lost records, and DuckDB misread late quotes

**Found by** the tester of clients.

**How it showed.** `pairs > FILE` wrote the id `-5`, and `export entities` wrote `'-5`, also under `--format csv`. DuckDB failed on `pairs` if the first id with a comma came in row 29,998. In a trial with DuckDB 1.5.6, a late `x"y` was read as `"x""y"`, with no error.

**Cause.** Exports had a guard of their own, for all text that began with no letter or digit. DuckDB judges from the first 20,480 lines whether a file has quotes.

**Fix.** There is one guard. `export entities` takes the formats of `pairs`, with the same defaults. If any id of a result needs quotes, the thousandth pair has an id in quotes. In the trial, one such id in row 1,000 made DuckDB read late commas and quotes rightly.

**Considered.** Quoting every id, or the header. Both would break scripts that cut lines at commas, for results that have no such id.

**Cost.** A list of 1,000 pairs or more reads the result's ids once more. Not timed. The other exports stay guarded in a pipe, since they hold users' text, so there a true formula such as `=1+1` differs from `pairs --format csv`.

**Test.** `JoinedExportsTest`, and `PairWriterTest.anEarlyLineShowsThatALateOneHasQuotes`.

Status: fixed
