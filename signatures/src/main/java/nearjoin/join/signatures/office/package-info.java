/**
 * An office's side of the signature protocol.
 *
 * <p>Its {@link nearjoin.join.signatures.office.Lineage} follows the store from cut to cut, and
 * gives each token set of a record one lasting name. From that it makes one {@link
 * nearjoin.join.signatures.office.Chain} of batches for each cell. It sends nothing unasked. In a
 * first run, owners may fetch the first batches while it signs the rest.
 *
 * <p>It keeps a batch until two runs that hold it are published.
 */
package nearjoin.join.signatures.office;
