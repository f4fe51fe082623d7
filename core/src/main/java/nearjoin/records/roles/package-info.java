/**
 * What offices' columns mean. A {@link nearjoin.records.roles.ColumnMap} gives one office's columns
 * their shared roles, and a {@link nearjoin.records.roles.RoleReader} reads a record through it:
 *
 * <ol>
 *   <li>{@code MixedColumn} divides a value among the roles that its column holds;
 *   <li>{@code FieldSpelling} spells each role's text as a field's would be;
 *   <li>{@code NormalForms} turns that into words that are alike in all offices;
 *   <li>{@link nearjoin.records.roles.ColumnRole} turns those into tokens.
 * </ol>
 *
 * Each step depends on one record and the map alone. A value that cannot be read gives no word.
 */
@NullMarked
package nearjoin.records.roles;

import org.jspecify.annotations.NullMarked;
