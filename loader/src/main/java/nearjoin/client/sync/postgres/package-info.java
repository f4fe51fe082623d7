/** PostgreSQL's dialect, and its log as a replication slot gives it. */
@NullMarked
package nearjoin.client.sync.postgres;

import org.jspecify.annotations.NullMarked;
