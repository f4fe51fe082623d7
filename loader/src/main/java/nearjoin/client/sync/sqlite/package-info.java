/** SQLite's dialect, which reads a file without locking its application out. */
@NullMarked
package nearjoin.client.sync.sqlite;

import org.jspecify.annotations.NullMarked;
