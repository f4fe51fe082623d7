package nearjoin.results.segment;

import static nearjoin.common.codec.ByteReader.malformed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.blocks.CountedBlock;
import nearjoin.results.format.ByteStrings;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedFile;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.PagedWriter;

/**
 * Some of a segment's blocks, with their numbers. They hold records' words, which must not outlast
 * the records. So these files are small, and one is written again without each block that dies.
 */
public final class BlockFile {
  private static final FileFormat FORMAT = new FileFormat("result blocks", 1);
  private static final int TARGET_BYTES = 64 << 10;
  private static final int BYTES_WORTH_REMEMBERING = 4 << 10;

  private final PagedFile file;
  private final PackedNumbers numbers;
  private final ByteStrings blocks;

  BlockFile(PagedFile file) {
    this.file = file;
    PagedReader in = file.open(FORMAT);
    numbers = in.numbers();
    blocks = in.strings();
  }

  /** The files for all blocks of a segment. A large block has one to itself. */
  public static List<byte[]> encode(List<CountedBlock> blocks) {
    List<byte[]> encoded = blocks.parallelStream().map(CountedBlock::toBytes).toList();
    List<byte[]> files = new ArrayList<>();
    for (int from = 0, to = 0; from < encoded.size(); from = to) {
      long bytes = encoded.get(to++).length;
      while (to < encoded.size() && (bytes += encoded.get(to).length) <= TARGET_BYTES) {
        to++;
      }
      int[] numbers = IntStream.range(from, to).toArray();
      files.add(encode(numbers, at -> encoded.get(numbers[at])));
    }
    return files;
  }

  public String digest() {
    return file.digest();
  }

  /** Ascending. */
  public IntStream numbers() {
    return IntStream.range(0, numbers.size()).map(numbers::getInt);
  }

  public long blockBytes() {
    return blocks.totalLength();
  }

  /** A file with only these of its blocks. */
  public byte[] keeping(int[] wanted) {
    return encode(wanted, at -> blocks.get(placeOf(wanted[at])));
  }

  int lastNumber() {
    return numbers.getInt(numbers.size() - 1);
  }

  CountedBlock block(int number) {
    int place = placeOf(number);
    Supplier<CountedBlock> decode = () -> CountedBlock.fromBytes(blocks.get(place));
    return blocks.length(place) < BYTES_WORTH_REMEMBERING
        ? decode.get()
        : file.memo().get(number, CountedBlock.class, decode);
  }

  private int placeOf(int number) {
    int place = numbers.firstAtLeast(number, 0, numbers.size());
    if (place == numbers.size() || numbers.get(place) != number) {
      throw malformed("no block " + number);
    }
    return place;
  }

  private static byte[] encode(int[] numbers, IntFunction<byte[]> blockAt) {
    return new PagedWriter(FORMAT).numbers(numbers).strings(numbers.length, blockAt).finish();
  }
}
