package nearjoin.cluster.verdicts.store;

import java.util.Arrays;
import java.util.Optional;
import nearjoin.cluster.verdicts.model.Verdict;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** What of a verdict clusters can be listed by. */
public record Mark(Verdict.@Nullable Finding finding, @Nullable String assignee) {
  /** No verdict lacks both a finding and an assignee, so that stands for a pending one. */
  public boolean isPending() {
    return finding == null && assignee == null;
  }

  static Mark read(ByteReader in) {
    return new Mark(
        in.flag() ? Verdict.Finding.valueOf(in.text()) : null, in.flag() ? in.text() : null);
  }

  ByteWriter write(ByteWriter out) {
    for (Object part : Arrays.asList(finding, assignee)) {
      out.flag(part != null);
      Optional.ofNullable(part).ifPresent(it -> out.text(it.toString()));
    }
    return out;
  }
}
