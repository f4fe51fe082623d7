/**
 * What a pass needs of any database: a {@link nearjoin.client.sync.jdbc.Dialect} to read its rows
 * whole, and a {@link nearjoin.client.sync.jdbc.ChangeLog} to name those that changed. A database
 * with no dialect of its own is read through the driver that the operator supplies.
 */
@NullMarked
package nearjoin.client.sync.jdbc;

import org.jspecify.annotations.NullMarked;
