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

  private static final int MOST_BATCHES_AHEAD = 16;

  /** Of lines. Their buffers may be twice as large. */
  private static final int BYTES_AHEAD = 2 << 20;

  /**
   * Readers such as DuckDB judge by the first few thousand lines whether a file has quotes. So this
   * line has some, if a later one may.
   */
  private static final int TELLING_LINE = 1000;

  private static final int USUAL_LINE_BYTES = 128;
  private static final int ARRAY_BYTES = 20;

  private final LinePieces pieces;
  private final OutputStream out;
  private final Lines lines = new Lines(2 * BUFFER_BYTES);

  /** A member has one possible slot, and takes it from any other. */
  private final int[] memberOfSlot;

  private final byte[][] secondPieces;
  private final long mostPieceBytes;
  private long accepted;
  private long pieceBytes;
  private int rowFirst = RecordTable.ABSENT;
  private int rowLength;
  private int first = RecordTable.ABSENT;
  private byte[] firstPiece = new byte[0];
  private byte[] lastPiece = new byte[0];

  private final Queue<CompletableFuture<Lines>> formatting = new ArrayDeque<>();
  private PairBatch batch;
  private int batchesAhead = 1;

  private PairWriter(Result result, PairFormat format, boolean withRule, OutputStream out) {
    this.out = out;
    pieces = new LinePieces(result.segments(), format, withRule);
    batch = new PairBatch(pieces);
    memberOfSlot = new int[slotsFor(result)];
    Arrays.fill(memberOfSlot, RecordTable.ABSENT);
    secondPieces = new byte[memberOfSlot.length][];
    mostPieceBytes = pieceBytesFor(result);
  }

  /** About the most that a writer of this result's pairs holds. */
  public static long heapBytes(Result result) {
    long lineBytes = USUAL_LINE_BYTES * Math.min(result.summary().pairs(), BYTES_AHEAD);
    return 4L * BUFFER_BYTES
        + 2 * Math.min(BYTES_AHEAD, lineBytes)
        + (long) Long.BYTES * slotsFor(result)
        + pieceBytesFor(result);
  }

  private static int slotsFor(Result result) {
    return Integer.highestOneBit(
        Math.clamp(
            Math.min(2L * result.segments().recordLimit(), 64L * result.summary().largestCluster()),
            1,
            MOST_MEMBER_SLOTS));
  }

  /** Room for the pieces of the largest block. */
  private static long pieceBytesFor(Result result) {
    return BUFFER_BYTES + (long) USUAL_LINE_BYTES * result.summary().largestCluster();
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
    boolean telling = ++accepted == TELLING_LINE && pieces.mayQuoteRarely();
    if (telling || rowLength >= LONG_ROW) {
      lines.append(firstPiece(a));
      lines.append(telling ? pieces.second().quoted(b) : secondPiece(b));
      lines.append(pieces.ending(overlap, union));
      lines.append(lastPiece);
      if (telling || lines.size() >= BUFFER_BYTES) {
        drain(lines);
      }
    } else if (batch.add(a, b, overlap, union)) {
      formatting.add(CompletableFuture.supplyAsync(batch::format));
      batch = new PairBatch(pieces);
      drainBatchesBeyond(batchesAhead);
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
      if (pieceBytes > mostPieceBytes) {
        Arrays.fill(memberOfSlot, RecordTable.ABSENT);
        Arrays.fill(secondPieces, null);
        pieceBytes = 0;
      }
      memberOfSlot[slot] = member;
      secondPieces[slot] = pieces.second().of(member);
      pieceBytes += ARRAY_BYTES + secondPieces[slot].length;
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
      Lines formatted = await(formatting.remove());
      batchesAhead = Math.clamp(BYTES_AHEAD / formatted.size(), 1, MOST_BATCHES_AHEAD);
      drain(formatted);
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
