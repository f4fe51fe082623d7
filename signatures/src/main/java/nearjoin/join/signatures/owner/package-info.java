/**
 * The owner of a cell.
 *
 * <p>It follows every office's chain, joins the batches as they come, asks crowded records for
 * longer signatures, verifies the candidates and logs what it finds for the leader. Work belongs to
 * batches and not to runs, so an office that is away delays only its own pairs.
 *
 * <p>{@link nearjoin.join.signatures.owner.CellState} is what it knows, under one manifest. {@link
 * nearjoin.join.signatures.owner.CellSession} decides whom to ask for what, and when to join.
 *
 * <p>A batch goes to the owner's disk as it arrives, so a restart resends nothing. The signatures
 * lie in <em>segments</em> of about four million. A join takes as many at a time as the heap holds,
 * in <em>passes</em> that let each new signature meet every other once.
 *
 * <p>Look-alikes, such as the flats of one building, fill each other's signatures, and verifying
 * them pair by pair would be quadratic. So a signature with too many candidates is
 * <em>crowded</em>. Its office sends a longer and finer one, in up to three further steps, and
 * crowded records are joined again among themselves. A record with hundreds of candidates also
 * makes them all crowded, since a cluster that lies mostly in one office gives each of its records
 * there only a few.
 *
 * <p>What is still crowded after the last step is a true cluster, and becomes a <em>block</em>.
 * Each member travels once, as its difference from a pivot set of tokens. Its office gets only
 * power sums of the pivot, and proves what it leaves out with a digest. A block stands for every
 * cross-office pair of its members that reaches the threshold, and readers expand it. So a billion
 * pairs take a megabyte, and a member too many never makes a false pair.
 *
 * <p>The joins of several rules take turns.
 */
package nearjoin.join.signatures.owner;
