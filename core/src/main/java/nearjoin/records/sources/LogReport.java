package nearjoin.records.sources;

import org.jspecify.annotations.Nullable;

/**
 * What {@code sync --follow} tells an office of a database's log, whether or not its pass succeeds.
 *
 * @param slot the replication slot that keeps the log, if the database has such
 * @param bytes how much of the log the slot keeps, or else lay beyond the source's position
 */
public record LogReport(@Nullable String slot, long bytes) {}
