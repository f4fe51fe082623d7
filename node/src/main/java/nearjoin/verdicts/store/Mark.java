package nearjoin.verdicts.store;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/** What of a verdict clusters can be listed by. */
public record Mark(Ruling ruling, @Nullable String assignee) {
  public Verdict.@Nullable Finding finding() {
    return ruling.finding();
  }

  public boolean isPending() {
    return ruling.isPending();
  }

  static Mark read(ByteReader in) {
    return new Mark(Ruling.valueOf(in.text()), in.flag() ? in.text() : null);
  }

  ByteWriter write(ByteWriter out) {
    out.text(ruling.name()).flag(assignee != null);
    return assignee == null ? out : out.text(assignee);
  }
}
