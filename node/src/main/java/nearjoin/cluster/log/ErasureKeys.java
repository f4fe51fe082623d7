package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * How far each erasure may reach into its office's history. Only the first try under a key can set
 * that bound, since by a later one the client may have written to the id again.
 */
public final class ErasureKeys {
  private static final int REMEMBERED = 1000;

  /**
   * @param claimant the try that may still set the bound
   */
  private record Key(
      @JsonProperty("key") long key,
      @JsonProperty("claimant") @Nullable Long claimant,
      @JsonProperty("bound") @Nullable Position bound) {}

  /** Oldest first. */
  @JsonProperty("keys")
  private final List<Key> keys = new ArrayList<>();

  public Optional<Position> boundOf(long key) {
    return find(key).map(Key::bound);
  }

  public boolean isOpen(long key) {
    return find(key).map(Key::claimant).isPresent();
  }

  void claim(Entry.ClaimErasure claim) {
    Key known = find(claim.key()).orElse(null);
    if (known == null) {
      keys.add(new Key(claim.key(), claim.claimant(), null));
      if (keys.size() > REMEMBERED) {
        keys.removeFirst();
      }
    } else if (known.claimant() != null && known.claimant() != claim.claimant()) {
      keys.set(keys.indexOf(known), new Key(claim.key(), null, null));
    }
  }

  void bind(Entry.BoundErasure bound) {
    keys.replaceAll(
        known ->
            known.key() == bound.key() && known.claimant() != null
                ? new Key(bound.key(), null, bound.position())
                : known);
  }

  private Optional<Key> find(long key) {
    return keys.stream().filter(known -> known.key() == key).findFirst();
  }
}
