/**
 * One process's parts, put together.
 *
 * <p>Every {@link nearjoin.server.node.Node} is an office: a store, a gate on its writes, its half
 * of the join, and handlers that answer the voters. While the roster names it a voter, it also
 * holds the run log, the results and a coordinator. {@link nearjoin.server.node.Control} is what
 * clients see of all this. An office that is not a voter sends nothing unasked, except to check in
 * after it starts or after hours of silence, to lodge its position, and to fetch what it has
 * missed.
 */
package nearjoin.server.node;
