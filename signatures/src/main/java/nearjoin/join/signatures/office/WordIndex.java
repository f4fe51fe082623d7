package nearjoin.join.signatures.office;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.Folders;

/**
 * An inverted index from each word that an amendment could move to the records that have it. With
 * it, an amendment reads only the records that it changes. Records that have died stay in it until
 * it is built again. For one thread.
 */
final class WordIndex {
  /** While a file is written, a posting takes about 32 bytes: an eighth of the heap at most. */
  private static final int FILE_POSTINGS =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 256, 1 << 22);

  private static final int FILES_FOR_AN_ESTIMATE = 32;

  /**
   * What the office's manifest holds of the index.
   *
   * @param through the sequence number of the last cut whose records were added
   * @param records how many were added
   */
  record Saved(List<WordFile> files, long through, long records) {
    static final Saved EMPTY = new Saved(List.of(), 0, 0);

    void write(ByteWriter out) {
      out.list(files, file -> file.write(out)).number(through).number(records);
    }

    static Saved read(ByteReader in) {
      return new Saved(in.list(() -> WordFile.read(in)), in.number(), in.number());
    }

    void deleteOtherFiles(Path folder) {
      Set<String> kept = files.stream().map(WordFile::fileName).collect(Collectors.toSet());
      try {
        Folders.sweep(folder, name -> name.startsWith(WordFile.PREFIX) && !kept.contains(name));
      } catch (IOException e) {
        throw Parallel.explain(e);
      }
    }
  }

  /** The index must be built again from the store. No signature need be sent again for that. */
  static final class UnreadableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnreadableException(IOException cause) {
      super("The index of words cannot be read: " + cause, cause);
    }
  }

  private final Disk disk;
  private final Path folder;
  private final List<WordFile> files;
  private final LongArrayList waiting = new LongArrayList();
  private long through;
  private long records;
  private long added;

  WordIndex(Disk disk, Path folder, Saved saved) {
    this.disk = disk;
    this.folder = folder;
    files = new ArrayList<>(saved.files());
    through = saved.through();
    records = saved.records();
  }

  /** Ignores a record of a cut that the index has already reached. */
  void add(long name, int[] words) {
    if (name <= through) {
      return;
    }
    added++;
    for (int word : words) {
      waiting.add(WordFile.posting(word, name));
    }
    if (waiting.size() >= FILE_POSTINGS) {
      flush();
    }
  }

  /** Ends a cut's records. One that was left out would keep an old order, and lose its pairs. */
  void reach(long cut, long births) {
    if (cut > through) {
      if (added != births) {
        throw new IllegalStateException(
            "The index of words has %d of a cut's %d new records.".formatted(added, births));
      }
      through = cut;
      records += added;
      added = 0;
    }
  }

  /** The names, ascending, of all records that have any of the ascending words. */
  long[] holdersOf(int[] words) {
    flush();
    LongHashSet names = new LongHashSet();
    try {
      for (WordFile file : files) {
        file.readWords(disk, folder, words, posting -> names.add(WordFile.name(posting)));
      }
    } catch (IOException e) {
      throw new UnreadableException(e);
    }
    return Arrays.stream(names.toArray()).sorted().toArray();
  }

  /** About how many records have each of the ascending words. */
  long[] estimateHolders(int[] words) {
    return estimate(
        words.length,
        (file, counts) ->
            file.readWords(
                disk,
                folder,
                words,
                it -> counts[Arrays.binarySearch(words, WordFile.word(it))]++));
  }

  /** About how many records have each of the words, and none that comes before it. */
  long[] estimateFurtherHolders(int[] words) {
    int[] ascending = Arrays.stream(words).sorted().toArray();
    IntIntHashMap turns = IntIntHashMap.from(words, IntStream.range(0, words.length).toArray());
    return estimate(
        words.length,
        (file, counts) -> {
          LongIntHashMap firstTurns = new LongIntHashMap();
          file.readWords(
              disk,
              folder,
              ascending,
              posting -> {
                long name = WordFile.name(posting);
                int turn = turns.get(WordFile.word(posting));
                firstTurns.put(name, Math.min(turn, firstTurns.getOrDefault(name, turn)));
              });
          Arrays.stream(firstTurns.values().toArray()).forEach(turn -> counts[turn]++);
        });
  }

  private interface Counting {
    void add(WordFile file, long[] counts) throws IOException;
  }

  /** Counts in a sample of the files, and scales up. */
  private long[] estimate(int length, Counting counting) {
    long[] counts = new long[length];
    double sampled = 0;
    int stride = 1 + files.size() / FILES_FOR_AN_ESTIMATE;
    for (int at = stride / 2; at < files.size(); at += stride) {
      WordFile file = files.get(at);
      try {
        counting.add(file, counts);
        sampled += file.postings();
      } catch (IOException unreadable) {
        // The other files make the sample. An amendment that needs this one has it built again.
      }
    }
    double scale = files.stream().mapToDouble(WordFile::postings).sum() / Math.max(1, sampled);
    return Arrays.stream(counts).map(count -> Math.round(scale * (double) count)).toArray();
  }

  Saved save() {
    flush();
    return new Saved(List.copyOf(files), through, records);
  }

  /** Takes in the last files while they are small, so that many nights make few files. */
  private void flush() {
    if (waiting.isEmpty()) {
      return;
    }
    try {
      while (!files.isEmpty()
          && files.getLast().postings()
              <= Math.min(2 * waiting.size(), FILE_POSTINGS - waiting.size())) {
        files.removeLast().readAll(disk, folder, waiting::add);
      }
    } catch (IOException e) {
      throw new UnreadableException(e);
    }
    try {
      files.add(WordFile.create(disk, folder, waiting));
    } catch (IOException e) {
      throw Parallel.explain(e);
    }
    waiting.elementsCount = 0;
  }
}
