package nearjoin.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import nearjoin.lab.oracle.Pair;

/** Reads what {@code pairs} prints for generated records, whose ids need no quotes. */
public final class Listings {
  private Listings() {}

  public static List<Pair> parse(String csv) {
    assertThat(csv).startsWith("office_a,id_a,office_b,id_b,overlap,union,jaccard\n");
    return csv.lines().skip(1).map(Listings::parsePair).toList();
  }

  private static Pair parsePair(String line) {
    String[] cells = line.split(",", -1);
    return new Pair(
        cells[0],
        cells[1],
        cells[2],
        cells[3],
        Integer.parseInt(cells[4]),
        Integer.parseInt(cells[5]));
  }
}
