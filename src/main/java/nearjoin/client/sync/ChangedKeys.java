package nearjoin.client.sync;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys whose rows must be read again, or else why all must. Its memory is bounded. */
final class ChangedKeys implements ChangeLog.Listener {
  private static final long MAX_BYTES = 32 << 20;

  /** About what the objects around a text take. */
  private static final int BYTES_A_TEXT = 150;

  private final Set<List<String>> keys = new LinkedHashSet<>();
  private long bytes;
  private @Nullable String loss;

  @Override
  public void changed(List<String> key) {
    if (loss == null && keys.add(key)) {
      bytes += key.stream().mapToLong(text -> BYTES_A_TEXT + 2L * text.length()).sum();
      if (bytes > MAX_BYTES) {
        lost(ChangeLog.TOO_MANY);
      }
    }
  }

  /** The first reason stays. */
  @Override
  public void lost(String reason) {
    if (loss == null) {
      loss = reason;
      keys.clear();
    }
  }

  @Override
  public boolean isLost() {
    return loss != null;
  }

  @Nullable String loss() {
    return loss;
  }

  List<List<String>> keys() {
    return List.copyOf(keys);
  }
}
