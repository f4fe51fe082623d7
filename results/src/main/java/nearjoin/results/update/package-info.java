/**
 * Turns a base result and a delta into the next result, with the same outcome on every voter.
 *
 * <p>The leader sends the voters only what changed. Each builds the same files from that, and
 * checks the manifest's digest. Compaction is part of the build, so it moves no bytes: a night
 * rewrites eight small segments of like size as one, or else those that are more than half dead.
 *
 * <p>The leader compares the new result with the night before, by the records' digests, and sends
 * along what it marks as new.
 *
 * <p>A block that changes is rewritten without any token that none of its live members has. So a
 * deleted record's words leave the disk with the last kept run that had the record.
 */
package nearjoin.results.update;
