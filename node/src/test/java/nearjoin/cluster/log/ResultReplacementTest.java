package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultReplacementTest {
  @Test
  void theKeptRunsOfManyOfficesAreReplacedInEntriesThatCanBeRead() {
    Map<String, RunTraffic.Link> links = new TreeMap<>();
    IntStream.range(0, 600).forEach(at -> links.put("office-" + at, new RunTraffic.Link(at, at)));
    RunTraffic traffic = new RunTraffic(0, Map.of(), links, 0, 0, List.of(), 0);
    var facts = new RunReport.Published(0, 0, 0, 0, 0, 0, "new", traffic, Map.of(), List.of());
    List<ResultReplacement> all =
        IntStream.range(0, 150).mapToObj(run -> new ResultReplacement(run, "old", facts)).toList();

    assertThatThrownBy(() -> logged(all)).hasMessageContaining("too large");
    assertThat(ResultReplacement.inParts(all).stream().flatMap(part -> logged(part).stream()))
        .containsExactlyElementsOf(all);
  }

  private static List<ResultReplacement> logged(List<ResultReplacement> part) {
    byte[] entry = ControlCodec.encode(new Entry.ReplaceResults(part, 0));
    return ((Entry.ReplaceResults) ControlCodec.decode(entry, Entry.class)).replacements();
  }
}
