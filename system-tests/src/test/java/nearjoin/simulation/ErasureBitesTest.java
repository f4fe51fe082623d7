package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import nearjoin.history.Reviewers;
import nearjoin.simulation.Mutant.Cut;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The clients must see it when a copy of the program leaves out steps of an erasure. */
class ErasureBitesTest {
  private static final String NOTE = "after the erasure";
  private static final String PAIR = "has pairs of";
  private static final String WORD = "is still in";
  private static final int MOST_NIGHTS = 40;

  @RegisterExtension final QuietLogs logs = new QuietLogs(true);

  @Test
  void notesPairsAndWordsThatStayAreFound() throws Exception {
    Cut notes = Cut.everywhere("nearjoin.verdicts.NoteEraser.blank");
    Cut results = Cut.everywhere("nearjoin.cluster.log.KeptResults.replace");

    assertThat(new Mutant(notes, results).run(UntilAllAreFound.class)).contains(NOTE, PAIR, WORD);
  }

  static final class UntilAllAreFound implements Callable<String> {
    @Override
    public String call() throws IOException, InterruptedException {
      try (Rig rig = new Rig(1)) {
        rig.cluster.startAll();
        Reviewers reviewers = rig.reviewers();
        String found = "";
        for (int night = 0;
            night < MOST_NIGHTS && !Stream.of(NOTE, PAIR, WORD).allMatch(found::contains);
            night++) {
          var _ =
              reviewers.night(
                  rig.day(10, night == 0 ? 200 : 20), Simulation.PACE.patience(), () -> {});
          reviewers.morning();
          reviewers.finish();
          found = rig.violations().toString();
        }
        return found;
      }
    }
  }
}
