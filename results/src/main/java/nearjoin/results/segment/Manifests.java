package nearjoin.results.segment;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Rule;

/**
 * A run's {@link Manifest} under each of its rules, in their order. Without rules, the bytes are
 * those of the one manifest. With rules they are the version, 3, and each name and manifest.
 */
public record Manifests(SequencedMap<String, Manifest> byRule) {
  private static final int VERSION = 3;

  public static Manifests of(Manifest withoutRules) {
    return new Manifests(new LinkedHashMap<>(Map.of(Rule.NONE, withoutRules)));
  }

  public boolean hasRules() {
    return !byRule.containsKey(Rule.NONE);
  }

  /** Throws if there are rules. */
  public Manifest only() {
    return Objects.requireNonNull(byRule.get(Rule.NONE), "each rule has a manifest of its own");
  }

  public Set<String> files() {
    Set<String> files = new LinkedHashSet<>();
    byRule.values().forEach(manifest -> files.addAll(manifest.files()));
    return files;
  }

  public byte[] encode() {
    if (!hasRules()) {
      return only().encode();
    }
    ByteWriter out = new ByteWriter().number(VERSION);
    return out.list(byRule.entrySet(), it -> out.text(it.getKey()).bytes(it.getValue().encode()))
        .toBytes();
  }

  public static Manifests decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (readVersion(in) != VERSION) {
      return of(Manifest.decode(bytes));
    }
    SequencedMap<String, Manifest> byRule = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      byRule.put(in.text(), Manifest.decode(in.bytes()));
    }
    return new Manifests(byRule);
  }

  /** Throws for that of a later release. */
  public static long readVersion(ByteReader in) {
    long version = in.number();
    if (version < Manifest.WITH_BIRTHS || version > Manifest.WITH_DIGESTS) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "This release reads results up to version %d; found %d."
              .formatted(Manifest.WITH_DIGESTS, version));
    }
    return version;
  }
}
