/**
 * What all nodes agree on before a signature is made: the cells and the order of tokens.
 *
 * <p>Any {@link nearjoin.join.signatures.plan.Plan} gives the exact result, as long as every node
 * uses the same one. A good plan only saves bytes and spreads the load. See docs/signatures.md.
 */
package nearjoin.join.signatures.plan;
