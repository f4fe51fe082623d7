/**
 * The signature protocol: one short message for each record, to one owner.
 * docs/internals/protocol.md has the argument for why no pair is lost.
 *
 * <p>A {@code plan} gives each record its cell and its {@code signature}. Its {@code office} sends
 * that, in a batch, to the cell's {@code owner}, which joins the {@code cell} and has the
 * candidates checked ({@code verify}). The {@code leader} decides when a run is complete, and makes
 * its result.
 *
 * <h2>Terms</h2>
 *
 * <ul>
 *   <li>A <em>slot</em> is a rule's number on every node. All that follows exists once in each
 *       slot.
 *   <li>An office's <em>cut</em> is its logged cutoff. It holds from one run until the office's
 *       next cut.
 *   <li>A record's <em>name</em> is the sequence number of the version that first had these tokens
 *       under this id. A write that keeps the tokens and the kind keeps the name, and sends
 *       nothing.
 *   <li>An office's <em>lineage</em> is its cuts and names since it last began from nothing. The
 *       result carries over its records only while that lasts.
 *   <li>A <em>chain</em> is the batches that an office has made for one cell. Each one's hash
 *       covers all before it, back to a random start.
 *   <li>A signature's <em>place</em> is its number in its chain. It stands in for an id, so every
 *       question about a place quotes a hash of the chain.
 *   <li>A signature's <em>lifetime</em> is its run of birth and its run of death. A pair matters to
 *       the runs in which both ends are alive.
 * </ul>
 *
 * <p>Findings come in pages with random marks. A leader that quotes an unknown mark gets them all
 * again, and an owner takes a group for published only if the run quotes its own mark.
 */
package nearjoin.join.signatures;
