/**
 * The leader's side of the signature protocol.
 *
 * <p>It has offices prepare their batches, tells owners what each office owes, collects what they
 * find, and asks for the ids. A run is complete when every office has stated what it owes at its
 * cut, and every owner has joined exactly that and decided all that matters to the run.
 *
 * <p>Only the plan and its owners are logged. A new leader asks for the rest again.
 */
package nearjoin.join.signatures.leader;
