/**
 * Requests and answers between nodes, and the count of every byte that they cost.
 *
 * <p>{@link nearjoin.net.transport.Transport} is the contract. {@link
 * nearjoin.net.transport.TlsTransport} keeps one mutual-TLS connection to each peer, used in both
 * directions and silent while idle. A message that fits one TLS record is simply written. A larger
 * one is pulled by its receiver, which grants bytes as its memory and its link allow. So a reader
 * never has to stop reading, nothing piles up in socket buffers, and a small message is never stuck
 * behind a large one.
 */
package nearjoin.net.transport;
