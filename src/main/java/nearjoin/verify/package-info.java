/**
 * Decides candidates exactly, from the records' own tokens.
 *
 * <p>A {@link nearjoin.verify.JudgeTask} fetches its {@link nearjoin.verify.Share} of the pairs
 * from every owner, and reports to the leader in {@link nearjoin.verify.Rulings}.
 *
 * <p>A {@link nearjoin.verify.Judge} stands between the two homes of a pair. It finds the tokens
 * that the records differ in from their power sums, and accepts an overlap only if both homes give
 * the same 128-bit digest for all the rest. Failing that, it compares the tokens themselves. Each
 * kind of question is an {@link nearjoin.verify.Inquiry}, which a {@link nearjoin.verify.Witness}
 * answers at the office.
 */
package nearjoin.verify;
