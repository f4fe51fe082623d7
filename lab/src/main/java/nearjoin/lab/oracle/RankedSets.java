package nearjoin.lab.oracle;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import nearjoin.records.tokens.MatchSettings;

/** Records as research joins take them: sets of numbers, rarest token first, smallest set first. */
public final class RankedSets {
  private final int[][] sets;
  private final int firstRank;

  public RankedSets(List<Batch> batches, MatchSettings settings) {
    Corpus corpus = Corpus.read(batches, settings, TokenTable::records);
    sets = corpus.tokens();
    firstRank = corpus.firstRank();
    Arrays.parallelSort(
        sets, Comparator.<int[]>comparingInt(set -> set.length).thenComparing(Arrays::compare));
  }

  /** One set a line, with tokens numbered from 1. */
  public void write(Path file) throws IOException {
    try (Writer out = Files.newBufferedWriter(file)) {
      for (int[] set : sets) {
        var line = new StringBuilder();
        for (int rank : set) {
          line.append(line.isEmpty() ? "" : " ").append(rank - firstRank + 1);
        }
        out.append(line.append('\n'));
      }
    }
  }
}
