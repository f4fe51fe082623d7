/**
 * Saves all that only the voters hold, and puts it back after they were all lost: results,
 * verdicts, settings, members and credentials.
 *
 * <p>A backup is the run log's state at one moment, and the immutable files that it names. To
 * restore it, empty voters begin a new log as on their first day, take the files, and then log the
 * old state. Nothing is visible before that last entry, so a restore that breaks off is just
 * repeated.
 */
package nearjoin.cluster.backup;
