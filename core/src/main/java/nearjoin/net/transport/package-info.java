/**
 * Requests and answers between nodes, and the count of every byte that they cost.
 *
 * <p>{@link nearjoin.net.transport.Transport} is the contract. {@link
 * nearjoin.net.transport.TlsTransport} keeps one mutual-TLS connection to each peer, used in both
 * directions and silent while idle. A message that fits one TLS record is simply written. A larger
 * one is pulled by its receiver, which grants bytes as its memory and its link allow. So a reader
 * never has to stop reading, nothing piles up in socket buffers, and a small message is never stuck
 * behind a large one.
 *
 * <p>A call fails as {@code UNREACHABLE} when its connection breaks or the peer stays silent, and
 * the transport never repeats it. If a probe goes unanswered, the caller dials a second connection,
 * which replaces the first if it gets through. So a run goes on within seconds of a partition's
 * end, however far TCP has backed off.
 *
 * <p>A caller has only so many calls out as its link's queue has room for their answers. A real
 * link can still drop packets when a thousand peers call one node in the same instant, or when a
 * node without a rate cap sends bulk to a thousand at once. Those calls may fail, and their callers
 * ask again.
 *
 * <p>A call goes to the office's address in the roster, never to a clone that has connected in its
 * name. Only answers that any copy may give use a connection that the peer dialled.
 */
package nearjoin.net.transport;
