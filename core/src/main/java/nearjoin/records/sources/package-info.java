/**
 * What an office remembers about where its records come from.
 *
 * <p>A {@link nearjoin.records.sources.Source} is a table that {@code sync} follows. The office
 * keeps when it was last read, so that no run is called complete on stale records. Which records
 * are a source's own is not kept here, but with each version in the record log. The office also
 * keeps which files {@code load} has written, so that an old one does not undo later corrections.
 * None of this holds a record's text, and losing it loses no record.
 */
package nearjoin.records.sources;
