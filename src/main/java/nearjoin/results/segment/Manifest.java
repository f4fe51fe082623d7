package nearjoin.results.segment;

import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Threshold;

/**
 * All that a result without rules is, or its part under one rule. The SHA-256 of these bytes is its
 * digest, and they hold that of every other file. They are the version, 2, and then the fields in
 * order, as {@link ByteWriter} writes them.
 *
 * @param generation one more than that of the result on which it was built
 * @param newSince a record is new if a later generation than this first named it
 * @param nextSerial the serial number for the next segment
 * @param tombstones oldest first
 */
public record Manifest(
    Threshold threshold,
    int generation,
    int newSince,
    int nextSerial,
    Totals totals,
    List<Item> segments,
    List<String> tombstones) {
  public static final Manifest EMPTY =
      new Manifest(Threshold.DEFAULT, 0, 0, 0, new Totals(), List.of(), List.of());

  /** Version 1 was a whole result in one file. */
  static final int VERSION = 2;

  private static final int DIGEST_BYTES = 32;

  /**
   * A segment, and the {@link BlockFile}s of its live blocks in their order.
   *
   * @param serial its name in tombstones
   */
  public record Item(int serial, String segment, List<String> blockFiles) {}

  /**
   * Whether what has this birth is new. A rerun may date it after itself, for the next to judge.
   */
  public boolean isNew(int birth) {
    return birth > newSince && birth <= generation;
  }

  public Set<String> files() {
    Set<String> files = new LinkedHashSet<>(tombstones);
    for (Item item : segments) {
      files.add(item.segment());
      files.addAll(item.blockFiles());
    }
    return files;
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().number(VERSION).text(threshold.toString());
    totals.write(out.number(generation).number(newSince).number(nextSerial));
    Consumer<String> digest = it -> out.raw(HexFormat.of().parseHex(it));
    out.list(
        segments,
        item -> {
          out.number(item.serial());
          digest.accept(item.segment());
          out.list(item.blockFiles(), digest);
        });
    return out.list(tombstones, digest).toBytes();
  }

  public static Manifest decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (Manifests.readVersion(in) != VERSION) {
      throw ByteReader.malformed("rules within a rule");
    }
    Supplier<String> digest = () -> HexFormat.of().formatHex(in.raw(DIGEST_BYTES));
    return new Manifest(
        Threshold.parse(in.text()),
        in.smallNumber(),
        in.smallNumber(),
        in.smallNumber(),
        Totals.read(in),
        in.list(() -> new Item(in.smallNumber(), digest.get(), in.list(digest))),
        in.list(digest));
  }
}
