package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import nearjoin.join.signatures.runtime.ManifestFolder;

/** Makes {@link Aliases} in their order, with one chunk on the heap at a time. */
final class AliasWriter implements AliasChunk.Sink {
  /** In a small heap, the collector would give each array of a longer one a whole megabyte. */
  private static final int CHUNK = 1 << 15;

  private final ManifestFolder files;
  private final List<AliasChunk> chunks = new ArrayList<>();
  private final LongArrayList sequences = new LongArrayList();
  private final LongArrayList names = new LongArrayList();
  private final LongArrayList diedInRuns = new LongArrayList();
  private final long[] newSequences;
  private final long[] newNames;
  private int nextNew;

  AliasWriter(ManifestFolder files) {
    this(files, new long[0], new long[0]);
  }

  /** Puts these live aliases, which ascend too, in their places among those that it is given. */
  AliasWriter(ManifestFolder files, long[] newSequences, long[] newNames) {
    this.files = files;
    this.newSequences = newSequences;
    this.newNames = newNames;
  }

  @Override
  public void add(long sequence, long name, long diedInRun) {
    addNewBefore(sequence);
    append(sequence, name, diedInRun);
  }

  /** Keeps the chunk's file, unless new aliases fall into it or it is small enough to be merged. */
  void addAll(AliasChunk chunk) {
    if (chunk.count() < CHUNK / 2 || hasNewBefore(chunk.lastSequence())) {
      chunk.forEach(files, this);
    } else {
      flush();
      chunks.add(chunk);
    }
  }

  Aliases finish() {
    addNewBefore(Long.MAX_VALUE);
    flush();
    return new Aliases(chunks);
  }

  private boolean hasNewBefore(long sequence) {
    return nextNew < newSequences.length && newSequences[nextNew] < sequence;
  }

  private void addNewBefore(long sequence) {
    for (; hasNewBefore(sequence); nextNew++) {
      append(newSequences[nextNew], newNames[nextNew], 0);
    }
  }

  private void append(long sequence, long name, long diedInRun) {
    sequences.add(sequence);
    names.add(name);
    diedInRuns.add(diedInRun);
    if (sequences.size() == CHUNK) {
      flush();
    }
  }

  private void flush() {
    if (!sequences.isEmpty()) {
      chunks.add(AliasChunk.of(sequences.toArray(), names.toArray(), diedInRuns.toArray(), files));
      sequences.clear();
      names.clear();
      diedInRuns.clear();
    }
  }
}
