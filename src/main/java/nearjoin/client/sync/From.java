package nearjoin.client.sync;

/**
 * A source's rows in its database's SQL.
 *
 * @param sql what stands after {@code FROM}, before an alias
 * @param isQuery false for the name of a table or a view
 */
record From(String sql, boolean isQuery) {}
