package nearjoin.records.store;

import java.util.OptionalLong;

/**
 * When a write without a fencing token reached the node, by {@link System#nanoTime}.
 *
 * @param nanos its first sign, which may be a connection that was opened ahead of need
 * @param headNanos by when its client had surely begun to send it
 * @param stalledNanos when its first long silence began, in which its client may have given up
 */
public record Arrival(long nanos, long headNanos, Part part, OptionalLong stalledNanos) {
  public Arrival(long nanos, long headNanos, Part part) {
    this(nanos, headNanos, part, OptionalLong.empty());
  }

  public Arrival stalledAt(OptionalLong time) {
    return new Arrival(nanos, headNanos, part, time);
  }

  /** What the changes are of their request. */
  public enum Part {
    /** All of it, so it is quick to send again. */
    WHOLE,
    /** Part of a body whose length was announced, and which is therefore as old as its head. */
    OF_FIXED_BODY,
    /** Part of a body whose lines may be made as it goes. */
    OF_STREAM
  }
}
