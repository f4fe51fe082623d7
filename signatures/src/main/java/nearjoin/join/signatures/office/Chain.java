package nearjoin.join.signatures.office;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.messages.Batch;
import nearjoin.join.signatures.messages.BatchPage;
import nearjoin.join.signatures.runtime.Blob;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.Nonce;

/**
 * The batches that an office has made for one cell, each covered by the hash of the next. They are
 * kept until two runs that hold them are published, so a standby that is one run behind can follow.
 *
 * @param start the hash before the first batch that is kept
 * @param whole whether no batch has been dropped yet, so that an owner with nothing can follow it
 */
record Chain(long start, boolean whole, List<Chain.Link> links, Places places) {
  private static final int PAGE_BYTES = 1 << 20;

  /** An encoded {@link Batch}, and the chain's hash after it. */
  record Link(long run, long hash, Blob batch) {}

  static Chain begin(ManifestFolder files) {
    return new Chain(Nonce.next(), true, List.of(), Places.none(files));
  }

  long headAt(long run) {
    return links.reversed().stream()
        .filter(link -> link.run() <= run)
        .mapToLong(Link::hash)
        .findFirst()
        .orElse(start);
  }

  /** How many of the kept batches come before a hash, or -1 if it is not of this chain. */
  int indexOf(long hash) {
    return hash == start
        ? 0
        : IntStream.range(0, links.size())
            .filter(i -> links.get(i).hash() == hash)
            .map(i -> i + 1)
            .findFirst()
            .orElse(-1);
  }

  /** The names are those of the batch's signatures, in its order. */
  Chain with(Batch batch, long[] names, ManifestFolder files) {
    byte[] encoded = batch.encode();
    List<Link> all = new ArrayList<>(links);
    all.add(
        new Link(batch.run(), Batch.chain(headAt(Long.MAX_VALUE), encoded), files.put(encoded)));
    return new Chain(start, whole, all, names.length == 0 ? places : places.with(names, files));
  }

  /** Takes the last two published runs. */
  Chain rebased(long formerRun, long publishedRun, long officesRecords, ManifestFolder files) {
    LongStream died =
        links.stream()
            .filter(link -> link.run() > formerRun && link.run() <= publishedRun)
            .flatMapToLong(link -> Arrays.stream(Batch.decode(files.get(link.batch())).died()));
    long dropped = Math.min(formerRun, publishedRun);
    List<Link> later = links.stream().filter(link -> link.run() > dropped).toList();
    return new Chain(
        headAt(dropped),
        whole && later.size() == links.size(),
        later,
        places.without(died, officesRecords, files));
  }

  Chain withDead(Blob deadPlaces) {
    return new Chain(start, whole, links, new Places(places.chunks(), deadPlaces));
  }

  /** Empty if the owner needs batches that are no longer kept. */
  Optional<BatchPage> page(long from, int end, boolean oneBatch, ManifestFolder files) {
    int known = indexOf(from);
    boolean restarts = known < 0 || known > end;
    if (restarts && !whole) {
      return Optional.empty();
    }
    List<byte[]> batches = new ArrayList<>();
    for (int next = restarts ? 0 : known, bytes = 0; next < end && bytes < PAGE_BYTES; next++) {
      batches.add(files.get(links.get(next).batch()));
      bytes += batches.getLast().length;
      if (oneBatch && Batch.decode(batches.getLast()).born().length > 0) {
        break;
      }
    }
    return Optional.of(new BatchPage(restarts ? start : 0, batches));
  }

  Stream<Blob> blobs() {
    return Stream.concat(
        Stream.concat(links.stream().map(Link::batch), Stream.of(places.dead())),
        places.chunks().stream().map(Places.Chunk::names));
  }

  void write(ByteWriter out) {
    out.number(start).flag(whole);
    places.write(
        out.list(links, link -> link.batch().write(out.number(link.run()).number(link.hash()))));
  }

  static Chain read(ByteReader in, ManifestFolder files) {
    return new Chain(
        in.number(),
        in.flag(),
        in.list(() -> new Link(in.number(), in.number(), Blob.read(in))),
        Places.read(in, files));
  }
}
