package nearjoin.join.signatures.office;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.carrotsearch.hppc.LongArrayList;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.runtime.Nonce;

/**
 * One immutable file of a {@link WordIndex}. A <em>posting</em> is a word and the name of a record
 * that has it, in one long. Postings lie in buckets by their first bits, so a word costs two small
 * reads. The manifest's version covers this layout:
 *
 * <pre>
 * start (4) of each bucket, and the end of the last, counted from the first bucket
 * bucket*   checksum (8)   ascending numbers: word * span + name - least
 * </pre>
 *
 * @param id names the file, and seeds its checksums
 * @param least the least name
 * @param span more than any name's distance from the least
 */
record WordFile(long id, int postings, long least, long span) {
  static final String PREFIX = "words-";

  private static final int NAME_BITS = Long.SIZE - 1 - MovedWords.WORD_BITS;
  private static final int BUCKET_POSTINGS = 256;

  static long posting(int word, long name) {
    if (name >>> NAME_BITS != 0) {
      throw new IllegalArgumentException("No posting holds the name " + name + ".");
    }
    return (long) word << NAME_BITS | name;
  }

  static int word(long posting) {
    return (int) (posting >>> NAME_BITS);
  }

  static long name(long posting) {
    return posting & (1L << NAME_BITS) - 1;
  }

  static WordFile create(Disk disk, Path folder, LongArrayList postings) throws IOException {
    var names =
        Arrays.stream(postings.buffer, 0, postings.size()).map(WordFile::name).summaryStatistics();
    WordFile file =
        new WordFile(
            Nonce.next(), postings.size(), names.getMin(), names.getMax() - names.getMin() + 1);
    disk.createFolder(folder);
    try (FileChannel out = disk.open(folder.resolve(file.fileName()), CREATE_NEW, WRITE)) {
      Channels.newOutputStream(out).write(file.encode(postings));
      out.force(true);
    }
    return file;
  }

  String fileName() {
    return PREFIX + HexFormat.of().toHexDigits(id);
  }

  void readAll(Disk disk, Path folder, LongConsumer postings) throws IOException {
    readBuckets(disk, folder, IntStream.range(0, buckets()), postings);
  }

  /** Gives the postings of the ascending words. */
  void readWords(Disk disk, Path folder, int[] words, LongConsumer postings) throws IOException {
    readBuckets(
        disk,
        folder,
        Arrays.stream(words).map(this::bucketOf).distinct(),
        posting -> {
          if (Arrays.binarySearch(words, word(posting)) >= 0) {
            postings.accept(posting);
          }
        });
  }

  void write(ByteWriter out) {
    out.number(id).number(postings).number(least).number(span);
  }

  static WordFile read(ByteReader in) {
    return new WordFile(in.number(), in.smallNumber(), in.number(), in.number());
  }

  private int buckets() {
    return 1 + postings / BUCKET_POSTINGS;
  }

  private int bucketOf(int word) {
    return (int) (((long) word * buckets()) >>> MovedWords.WORD_BITS);
  }

  private byte[] encode(LongArrayList all) {
    int[] counts = new int[buckets()];
    for (int i = 0; i < postings; i++) {
      counts[bucketOf(word(all.get(i)))]++;
    }
    long[][] numbers = Arrays.stream(counts).mapToObj(long[]::new).toArray(long[][]::new);
    for (int i = postings - 1; i >= 0; i--) {
      long posting = all.get(i);
      int bucket = bucketOf(word(posting));
      numbers[bucket][--counts[bucket]] = word(posting) * span + name(posting) - least;
    }
    ByteWriter starts = new ByteWriter().fixed(0, Integer.BYTES);
    ByteWriter content = new ByteWriter();
    for (int bucket = 0; bucket < numbers.length; bucket++) {
      Arrays.sort(numbers[bucket]);
      byte[] coded = new ByteWriter().ascending(numbers[bucket]).toBytes();
      content.fixed(checksum(bucket, coded), Long.BYTES).raw(coded);
      starts.fixed(content.size(), Integer.BYTES);
    }
    return starts.raw(content.toBytes()).toBytes();
  }

  private void readBuckets(Disk disk, Path folder, IntStream buckets, LongConsumer postings)
      throws IOException {
    try (FileChannel file = disk.open(folder.resolve(fileName()), READ)) {
      for (int bucket : buckets.toArray()) {
        for (long number : readBucket(file, bucket)) {
          postings.accept(posting((int) (number / span), least + number % span));
        }
      }
    }
  }

  private long[] readBucket(FileChannel file, int bucket) throws IOException {
    ByteReader bounds = readAt(file, (long) bucket * Integer.BYTES, 2 * Integer.BYTES);
    long start = bounds.fixed(Integer.BYTES);
    long length = bounds.fixed(Integer.BYTES) - start;
    if (length > Long.BYTES && length < file.size()) {
      ByteReader in = readAt(file, (buckets() + 1L) * Integer.BYTES + start, (int) length);
      long expected = in.fixed(Long.BYTES);
      byte[] coded = in.raw(in.remaining());
      if (checksum(bucket, coded) == expected) {
        return new ByteReader(coded).ascending();
      }
    }
    throw new IOException("Bucket " + bucket + " of " + fileName() + " is damaged.");
  }

  private long checksum(int bucket, byte[] coded) {
    return Hashing.komihash5_0(id + bucket).hashBytesToLong(coded);
  }

  private static ByteReader readAt(FileChannel file, long position, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (file.read(bytes, position + bytes.position()) < 0) {
        throw new EOFException("A file of the index of words is cut short.");
      }
    }
    return new ByteReader(bytes.array());
  }
}
