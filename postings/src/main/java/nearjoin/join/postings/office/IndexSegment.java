package nearjoin.join.postings.office;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.postings.messages.CountAndChecksum;
import nearjoin.join.postings.order.TokenOrder;
import nearjoin.join.scratch.LostFile;
import nearjoin.join.scratch.MappedArray;
import nearjoin.join.scratch.MappedFiles;

/**
 * A stretch of an office's versions in immutable mapped files: their {@link Profiles}, and their
 * sorted postings for each shard.
 *
 * @param firstPointer pointers count on from the layer before, so merging layers changes none
 * @param files the shards' postings, then the profiles
 */
record IndexSegment(Path folder, int firstPointer, List<MappedArray> files, Profiles profiles) {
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
    List<MappedArray> files = new ArrayList<>();
    for (Path file : paths(folder, order.shards())) {
      files.add(MappedArray.open(file, mapped));
    }
    return new IndexSegment(
        folder,
        firstPointer,
        files,
        new Profiles(files.getLast().content().asByteBuffer(), order.bounds()));
  }

  /** A layer after this one, with nothing in it. */
  IndexSegment emptyNext() {
    MappedArray nothing =
        new MappedArray(folder, MemorySegment.ofBuffer(ByteBuffer.allocateDirect(0)), 0);
    return new IndexSegment(
        folder, endPointer(), Collections.nCopies(files.size(), nothing), profiles);
  }

  ByteBuffer profileBytes() {
    return files.getLast().content().asByteBuffer();
  }

  int endPointer() {
    return firstPointer + (int) files.getLast().content().byteSize();
  }

  LongBuffer postings(int shard) {
    return files.get(shard).content().asByteBuffer().order(ByteOrder.nativeOrder()).asLongBuffer();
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
    return files.stream().map(MappedArray::checksum).toList().hashCode();
  }

  void requireIntact() throws LostFile {
    for (MappedArray file : files) {
      file.requireIntact();
    }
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

  private static List<Path> paths(Path folder, int shards) {
    return IntStream.rangeClosed(0, shards)
        .mapToObj(file -> file < shards ? postingsFile(folder, file) : profilesFile(folder))
        .toList();
  }
}
