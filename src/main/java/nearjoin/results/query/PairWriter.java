package nearjoin.results.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import nearjoin.common.concurrent.Parallel;
import nearjoin.results.PairSink;
import nearjoin.results.RecordTable;

/**
 * Writes pairs as lines, in memory that never follows their number. A block's members recur, so
 * their lines are copied together from remembered pieces. Other pairs go to other cores, in
 * batches.
 */
public final class PairWriter implements PairSink {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MOST_MEMBER_SLOTS = 1 << 21;

  /** This many pairs in a row with one first record mean a block. */
  private static final int LONG_ROW = 16;

  private static final int BATCHES_AHEAD = 16;

  private final LinePieces pieces;
  private final OutputStream out;
  private final Lines lines = new Lines(2 * BUFFER_BYTES);

  /** A member has one possible slot, and takes it from any other. */
  private final int[] memberOfSlot;

  private final byte[][] secondPieces;
  private int rowFirst = RecordTable.ABSENT;
  private int rowLength;
  private int first = RecordTable.ABSENT;
  private byte[] firstPiece = new byte[0];
  private byte[] lastPiece = new byte[0];

  private final Queue<CompletableFuture<Lines>> formatting = new ArrayDeque<>();
  private PairBatch batch;

  private PairWriter(Result result, PairFormat format, boolean withRule, OutputStream out) {
    this.out = out;
    pieces = new LinePieces(result.segments(), format, withRule);
    batch = new PairBatch(pieces);
    int slots =
        Math.clamp(
            Math.min(2L * result.segments().recordLimit(), 64L * result.summary().largestCluster()),
            1,
            MOST_MEMBER_SLOTS);
    memberOfSlot = new int[Integer.highestOneBit(slots)];
    Arrays.fill(memberOfSlot, RecordTable.ABSENT);
    secondPieces = new byte[memberOfSlot.length][];
  }

  /** Writes the header, and then the pairs of this result that {@code pairs} reports. */
  public static void write(
      Result result, Consumer<PairSink> pairs, PairFormat format, OutputStream out)
      throws IOException {
    write(result, pairs, format, result.hasRules(), out);
  }

  /** The same, with or without the last column, {@code rule}. */
  public static void write(
      Result result,
      Consumer<PairSink> pairs,
      PairFormat format,
      boolean withRule,
      OutputStream out)
      throws IOException {
    out.write(format.header(withRule).getBytes(UTF_8));
    out.flush();
    PairWriter writer = new PairWriter(result, format, withRule, out);
    try {
      pairs.accept(writer);
      writer.finish();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void accept(int a, int b, int overlap, int union) {
    rowLength = a == rowFirst ? rowLength + 1 : 1;
    rowFirst = a;
    if (rowLength >= LONG_ROW) {
      lines.append(firstPiece(a));
      lines.append(secondPiece(b));
      lines.append(pieces.ending(overlap, union));
      lines.append(lastPiece);
      if (lines.size() >= BUFFER_BYTES) {
        drain(lines);
      }
    } else if (batch.add(a, b, overlap, union)) {
      formatting.add(CompletableFuture.supplyAsync(batch::format));
      batch = new PairBatch(pieces);
      drainBatchesBeyond(BATCHES_AHEAD);
    }
  }

  private byte[] firstPiece(int record) {
    if (record != first) {
      first = record;
      firstPiece = pieces.first().of(record);
      lastPiece = pieces.afterScore(pieces.segments().ofRecord(record));
    }
    return firstPiece;
  }

  private byte[] secondPiece(int member) {
    int slot = member & (memberOfSlot.length - 1);
    if (memberOfSlot[slot] != member) {
      memberOfSlot[slot] = member;
      secondPieces[slot] = pieces.second().of(member);
    }
    return secondPieces[slot];
  }

  private void finish() {
    drainBatchesBeyond(0);
    drain(batch.format());
    drain(lines);
  }

  private void drainBatchesBeyond(int ahead) {
    while (formatting.size() > ahead) {
      drain(await(formatting.remove()));
    }
  }

  private void drain(Lines full) {
    try {
      full.moveTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Lines await(CompletableFuture<Lines> batch) {
    try {
      return batch.join();
    } catch (CompletionException e) {
      throw Parallel.explain(Objects.requireNonNull(e.getCause()));
    }
  }
}
