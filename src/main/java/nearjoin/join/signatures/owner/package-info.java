/**
 * The owner of a cell.
 *
 * <p>It follows every office's chain, joins the batches as they come, asks crowded records for
 * longer signatures, verifies the candidates and logs what it finds for the leader. Work belongs to
 * batches and not to runs, so an office that is away delays only its own pairs.
 *
 * <p>{@link nearjoin.join.signatures.owner.CellState} is what it knows, under one manifest. {@link
 * nearjoin.join.signatures.owner.CellSession} decides whom to ask for what, and when to join.
 */
package nearjoin.join.signatures.owner;
