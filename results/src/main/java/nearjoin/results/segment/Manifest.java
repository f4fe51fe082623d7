package nearjoin.results.segment;

import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Threshold;
import org.jspecify.annotations.Nullable;

/**
 * All that a result without rules is, or its part under one rule. The SHA-256 of these bytes is its
 * digest, and they hold that of every other file. They are the version and then the fields in
 * order, as {@link ByteWriter} writes them. Version 4 has digests and marks, and version 2 has not.
 *
 * @param generation one more than that of the result on which it was built
 * @param newSince without marks, a record is new if a later generation than this first named it
 * @param nextSerial the serial number for the next segment
 * @param tombstones oldest first
 * @param marks the file of {@link Marks}
 */
public record Manifest(
    Threshold threshold,
    int generation,
    int newSince,
    int nextSerial,
    Totals totals,
    List<Item> segments,
    List<String> tombstones,
    @Nullable String marks) {
  public static final Manifest EMPTY =
      new Manifest(Threshold.DEFAULT, 0, 0, 0, new Totals(), List.of(), List.of(), null);

  /** Version 1 was a whole result in one file, and version 3 is that of {@link Manifests}. */
  static final int WITH_BIRTHS = 2;

  static final int WITH_DIGESTS = 4;

  private static final int DIGEST_BYTES = 32;

  /**
   * A segment, and the {@link BlockFile}s of its live blocks in their order.
   *
   * @param serial its name in tombstones
   * @param digests its {@link DigestFile}, unless it was written for a manifest of version 2
   */
  public record Item(
      int serial, String segment, List<String> blockFiles, @Nullable String digests) {
    public Item withDigests(String other) {
      return new Item(serial, segment, blockFiles, other);
    }
  }

  public boolean hasDigests() {
    return marks != null;
  }

  public Manifest withSegments(List<Item> others) {
    return new Manifest(
        threshold, generation, newSince, nextSerial, totals, others, tombstones, marks);
  }

  public Manifest withMarks(String file) {
    return new Manifest(
        threshold, generation, newSince, nextSerial, totals, segments, tombstones, file);
  }

  /**
   * Without marks, whether what has this birth is new. A rerun may date it after itself, for the
   * next to judge.
   */
  public boolean isNew(int birth) {
    return birth > newSince && birth <= generation;
  }

  public Set<String> files() {
    Set<String> files = new LinkedHashSet<>(tombstones);
    for (Item item : segments) {
      files.add(item.segment());
      files.addAll(item.blockFiles());
      Optional.ofNullable(item.digests()).ifPresent(files::add);
    }
    Optional.ofNullable(marks).ifPresent(files::add);
    return files;
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().number(hasDigests() ? WITH_DIGESTS : WITH_BIRTHS);
    out.text(threshold.toString());
    totals.write(out.number(generation).number(newSince).number(nextSerial));
    Consumer<String> digest = it -> out.raw(HexFormat.of().parseHex(it));
    out.list(
        segments,
        item -> {
          out.number(item.serial());
          digest.accept(item.segment());
          out.list(item.blockFiles(), digest);
          if (hasDigests()) {
            out.flag(item.digests() != null);
            Optional.ofNullable(item.digests()).ifPresent(digest);
          }
        });
    out.list(tombstones, digest);
    Optional.ofNullable(marks).ifPresent(digest);
    return out.toBytes();
  }

  public static Manifest decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    long version = Manifests.readVersion(in);
    if (version != WITH_BIRTHS && version != WITH_DIGESTS) {
      throw ByteReader.malformed("rules within a rule");
    }
    Supplier<String> digest = () -> HexFormat.of().formatHex(in.raw(DIGEST_BYTES));
    return new Manifest(
        Threshold.parse(in.text()),
        in.smallNumber(),
        in.smallNumber(),
        in.smallNumber(),
        Totals.read(in),
        in.list(
            () ->
                new Item(
                    in.smallNumber(),
                    digest.get(),
                    in.list(digest),
                    version == WITH_DIGESTS && in.flag() ? digest.get() : null)),
        in.list(digest),
        version == WITH_DIGESTS ? digest.get() : null);
  }
}
