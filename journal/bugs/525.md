# 525. The coordinates of PostgreSQL's own shapes count as words

**How it showed.** Found by reading, beside the shapes in files. A `polygon` was saved as `((1,2),(3,4),(5,2))`.

**Cause.** Only the type says that those numbers are a shape.

**Fix.** `point`, `lseg`, `path`, `box`, `polygon` and `circle` are saved as well-known text, which counts as nothing. So is MySQL's geometry, which was refused as bytes. `line` is three coefficients, and stays.

**Tried or considered.** Leaving the field out would hide it from auditors. PostGIS's hexadecimal stays as it is, since the tokeniser can recognise it.

**Cost.** Records with such a column change once, which may take `--force`.

**Test.** `aShapeIsWellKnownText` in `SyncPostgresTest` and `SyncMariaDbTest`.

Status: fixed
