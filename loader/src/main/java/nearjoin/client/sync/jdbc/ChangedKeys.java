package nearjoin.client.sync.jdbc;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The keys whose rows must be read again, or else why all must. Its memory is bounded. */
public final class ChangedKeys implements ChangeLog.Listener {
  private static final long MAX_BYTES = 32 << 20;

  /** About what the objects around a text take. */
  private static final int BYTES_A_TEXT = 150;

  /**
   * What the log says of a key, or of all the keys that give one id.
   *
   * @param gain how many more rows have it than before
   * @param lives whether its last event left a row
   */
  public record Trace(long gain, boolean lives) {
    public static final Trace NONE = new Trace(0, false);

    public Trace and(Trace ofOtherKey) {
      return new Trace(gain + ofOtherKey.gain, lives || ofOtherKey.lives);
    }
  }

  private final Map<List<String>, Trace> keys = new LinkedHashMap<>();
  private long bytes;
  private @Nullable String loss;

  @Override
  public void removed(List<String> key) {
    add(key);
    keys.computeIfPresent(key, (_, trace) -> new Trace(trace.gain - 1, false));
  }

  @Override
  public void written(List<String> key) {
    add(key);
    keys.computeIfPresent(key, (_, trace) -> new Trace(trace.gain + 1, true));
  }

  /** Has a key looked up, whether or not the log names it. */
  public void add(List<String> key) {
    if (loss == null && keys.putIfAbsent(key, Trace.NONE) == null) {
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

  public @Nullable String loss() {
    return loss;
  }

  public List<List<String>> keys() {
    return List.copyOf(keys.keySet());
  }

  public void forEach(BiConsumer<List<String>, Trace> viewer) {
    keys.forEach(viewer);
  }
}
