/**
 * What auditors and clerks do with a result: page through its clusters, compare two records, give
 * verdicts, follow findings and export. Everything reads one {@link nearjoin.server.review.Review}:
 * a pinned result, so that no view can mix two, and a user, whose offices limit what is seen.
 *
 * <p>Verdicts are kept beside the results and never in them. The web page is plain files in this
 * package's resources, and calls the same HTTP API as the command line.
 */
package nearjoin.server.review;
