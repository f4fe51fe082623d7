/**
 * The signature protocol: one short message for each record, to one owner. docs/protocol.md has the
 * argument for why no pair is lost.
 *
 * <p>A {@code plan} gives each record its cell and its {@code signature}. Its {@code office} sends
 * that, in a batch, to the cell's {@code owner}, which joins the {@code cell} and has the
 * candidates checked ({@code verify}). The {@code leader} decides when a run is complete, and makes
 * its result.
 */
package nearjoin.join.signatures;
