/**
 * What auditors do with a published result: page through its clusters, compare two records, give
 * verdicts and export. Everything reads one pinned run, so no view can mix two.
 *
 * <p>Verdicts live in the run log, beside the results and never in them. The web page is plain
 * files in this package's resources, and calls the same HTTP API as the command line.
 */
package nearjoin.server.review;
