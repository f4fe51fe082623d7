/**
 * What all nodes agree on before a signature is made: the cells and the order of tokens.
 *
 * <p>Any {@link nearjoin.join.signatures.plan.Plan} gives the exact result, as long as every node
 * uses the same one. A good plan only saves bytes and spreads the load.
 *
 * <p>The order has three areas of ranks. First come <em>local</em> tokens, which are identifiers
 * that hold an office's code and words common in one office alone: they cost almost nothing, and no
 * stranger has them. Then come all other unlisted tokens, by hash. Last are the <em>listed</em>
 * tokens, which more than one record in a thousand of other offices has, rarest first.
 *
 * <p>Each further cell costs bytes: records that go both ways, smaller batches, and a connection
 * from every office each night. So {@code Placement} takes the tree with the least product of bytes
 * and the fifth root of time, over a first run and a night. It pays much more to bring a run within
 * half its deadline, or a cell within its owner's disk.
 *
 * <p>An owner's own signatures do not travel, so a much larger office is preferred to one that is
 * no faster.
 *
 * <p>Before a night is signed, the busiest offices report the words that have become common, as 24
 * bits of their hashes. An <em>amendment</em> moves them late in the order. It takes only words
 * whose older holders number at most about half of the night's writes, because those are signed
 * again. Each office finds them in an index of its rare words.
 */
package nearjoin.join.signatures.plan;
