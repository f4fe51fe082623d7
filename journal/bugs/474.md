# 474. `--table` is not read as SQL reads it

**How it showed.** PostgreSQL did not find `Flurstücke`. Under MySQL's driver, `Grundstücke` and `2019_sales` were syntax errors. So was `order` everywhere.

**Cause.** JDBC's `enquoteIdentifier` puts double quotes around all but plain ASCII, whatever the database, and none around a reserved word.

**Fix.** `TableName` splits the name at dots outside quotes, folds words as the database does, and uses its own quotes.

**Tried or considered.** Always folding would move a source of `"Flurstücke"` that 0.5.0 followed to another table, or none. So where the two readings differ, the one that exists is taken, and PostgreSQL refuses if both do.

**Test.** `SyncContract.aTablesNameIsReadAsSqlReadsIt` and `SyncPostgresTest.aNameThatFitsTwoTables...`.

Status: fixed
