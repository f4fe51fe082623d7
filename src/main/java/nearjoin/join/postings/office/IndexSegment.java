package nearjoin.join.postings.office;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.messages.CountAndChecksum;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.scratch.MappedFiles;

/**
 * A stretch of an office's versions in immutable mapped files: their {@link Profiles}, and their
 * sorted postings for each shard.
 *
 * @param firstPointer pointers count on from the layer before, so merging layers changes none
 * @param files the shards' postings, then the profiles
 */
record IndexSegment(Path folder, int firstPointer, List<ByteBuffer> files, Profiles profiles) {
  /** What was true of a layer when it was written. While its checksum holds, so do its tallies. */
  record Seal(int checksum, List<CountAndChecksum> postings) {
    void write(ByteWriter out) {
      out.fixed(checksum, Integer.BYTES).list(postings, tally -> tally.write(out));
    }

    static Seal read(ByteReader in) {
      return new Seal((int) in.fixed(Integer.BYTES), in.list(() -> CountAndChecksum.read(in)));
    }
  }

  static Path profilesFile(Path folder) {
    return folder.resolve("profiles");
  }

  static Path postingsFile(Path folder, int shard) {
    return folder.resolve("postings-" + shard);
  }

  static IndexSegment map(Path folder, int firstPointer, TokenOrder order, MappedFiles mapped)
      throws IOException {
    List<ByteBuffer> files = new ArrayList<>();
    for (Path file : paths(folder, order.shards())) {
      files.add(mapped.map(file).asByteBuffer());
    }
    return new IndexSegment(
        folder, firstPointer, files, new Profiles(files.getLast(), order.bounds()));
  }

  /** A layer after this one, with nothing in it. */
  IndexSegment emptyNext() {
    ByteBuffer nothing = ByteBuffer.allocateDirect(0);
    return new IndexSegment(
        folder, endPointer(), Collections.nCopies(files.size(), nothing), profiles);
  }

  ByteBuffer profileBytes() {
    return files.getLast();
  }

  int endPointer() {
    return firstPointer + profileBytes().capacity();
  }

  LongBuffer postings(int shard) {
    return files.get(shard).duplicate().order(ByteOrder.nativeOrder()).asLongBuffer();
  }

  /** Gives the files a second name, so that they outlive their generation without being copied. */
  void linkInto(Path other) throws IOException {
    Files.createDirectories(other);
    for (Path file : paths(folder, shards())) {
      Files.createLink(other.resolve(file.getFileName()), file);
    }
  }

  Seal seal() {
    return new Seal(
        checksum(), IntStream.range(0, shards()).parallel().mapToObj(this::tally).toList());
  }

  int checksum() {
    return files.parallelStream().map(IndexSegment::checksum).toList().hashCode();
  }

  private int shards() {
    return files.size() - 1;
  }

  private CountAndChecksum tally(int shard) {
    LongBuffer postings = postings(shard);
    CountAndChecksum tally = new CountAndChecksum();
    for (int i = 0; i < postings.capacity(); i++) {
      tally.add(ShardPostings.keyOf(postings.get(i)));
    }
    return tally;
  }

  private static long checksum(ByteBuffer file) {
    CRC32C crc = new CRC32C();
    crc.update(file.duplicate());
    return crc.getValue();
  }

  private static List<Path> paths(Path folder, int shards) {
    return IntStream.rangeClosed(0, shards)
        .mapToObj(file -> file < shards ? postingsFile(folder, file) : profilesFile(folder))
        .toList();
  }
}
