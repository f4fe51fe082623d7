package nearjoin.records.store;

/**
 * When a write without a fencing token began to reach the node.
 *
 * @param nanos by {@link System#nanoTime}
 * @param whole whether these changes are all of its request, which is then quick to send again
 */
public record Arrival(long nanos, boolean whole) {}
