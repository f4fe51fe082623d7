/**
 * Reads a folder of offices' files, and sends what they hold to those offices.
 *
 * <p>A {@link nearjoin.client.ingest.Loader} reads each office's files twice: once to find every
 * fault, and once to send. A bad line therefore costs a correction and a second try, never a
 * half-loaded file. In between, a {@code FileLoad} asks the office what would be replaced. All
 * passes stream the bytes of one {@code PinnedFile}, through one {@code EntryReader} for each
 * format.
 */
package nearjoin.client.ingest;
