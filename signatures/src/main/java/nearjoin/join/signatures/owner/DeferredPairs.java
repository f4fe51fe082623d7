package nearjoin.join.signatures.owner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.verify.PairVerifier;
import nearjoin.records.tokens.Threshold;

/**
 * Half-verified pairs that wait on disk for an office that is away, so that they take no room from
 * the pairs of offices that are up.
 */
final class DeferredPairs {
  /** See {@link PairVerifier.Part}. */
  private record Part(int office, long run, int pairs, Blob encoded) {}

  private final ManifestFolder files;
  private final Threshold threshold;
  private final List<Part> parts = new ArrayList<>();

  DeferredPairs(ManifestFolder files, Threshold threshold) {
    this.files = files;
    this.threshold = threshold;
  }

  void add(PairVerifier.Part part) {
    parts.add(new Part(part.office(), part.run(), part.pairs(), files.put(part.encoded())));
  }

  /** The oldest part whose office is not away. */
  Optional<ByteReader> take(IntPredicate isAway) {
    Optional<Part> next = parts.stream().filter(it -> !isAway.test(it.office())).findFirst();
    next.ifPresent(parts::remove);
    return next.map(this::open);
  }

  /** See {@link PairVerifier#drop}. Nothing of a dropped pair stays in the files. */
  void drop(LongPredicate gone, long baseRun) {
    List<Part> old = List.copyOf(parts);
    parts.clear();
    for (Part part : old) {
      // Without new answers, it decides none of them.
      PairVerifier pairs = new PairVerifier(threshold, _ -> {});
      pairs.read(open(part));
      pairs.drop(gone, baseRun);
      if (pairs.undecided() == part.pairs()) {
        parts.add(part);
      } else {
        pairs.setAside(_ -> true, this::add);
      }
    }
  }

  /** The pairs that wait for these offices. */
  long size(IntPredicate offices) {
    return parts.stream().filter(it -> offices.test(it.office())).mapToLong(Part::pairs).sum();
  }

  long firstRun() {
    return parts.stream().mapToLong(Part::run).min().orElse(Long.MAX_VALUE);
  }

  Stream<Blob> blobs() {
    return parts.stream().map(Part::encoded);
  }

  void write(ByteWriter out) {
    out.list(
        parts,
        it -> it.encoded().write(out.number(it.office()).number(it.run()).number(it.pairs())));
  }

  void read(ByteReader in) {
    parts.addAll(
        in.list(() -> new Part(in.smallNumber(), in.number(), in.smallNumber(), Blob.read(in))));
  }

  private ByteReader open(Part part) {
    return new ByteReader(files.get(part.encoded()));
  }
}
