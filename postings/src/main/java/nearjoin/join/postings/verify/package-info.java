/**
 * Decides candidates exactly, from the records' own tokens.
 *
 * <p>A {@link nearjoin.join.postings.verify.VerifierTask} fetches its {@link
 * nearjoin.join.postings.verify.Share} of the pairs from every owner, and reports to the leader in
 * {@link nearjoin.join.postings.verify.VerificationResult}.
 *
 * <p>A {@link nearjoin.join.postings.verify.Verifier} stands between the two homes of a pair. It
 * finds the tokens that the records differ in from their power sums, and accepts an overlap only if
 * both homes give the same 128-bit digest for all the rest. Failing that, it compares the tokens
 * themselves. Each kind of question is an {@link nearjoin.join.shared.RecordQuery}, which a {@link
 * nearjoin.join.postings.verify.RecordQueryHandler} answers at the office.
 */
package nearjoin.join.postings.verify;
