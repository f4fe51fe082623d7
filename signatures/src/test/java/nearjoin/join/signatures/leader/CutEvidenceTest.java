package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutEvidenceTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.3, 0.5, 0.7, 0.9})
  void aLinkThatFailsEveryonesProbesAlikeSeldomProvesACutInALongNight(double loss) {
    Random random = new Random(1);

    long misled = IntStream.range(0, 1_000).filter(_ -> provesACut(random, loss)).count();

    assertThat(misled).isLessThan(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100})
  void aRealCutIsProvenWhateverCameBefore(int brokenRows) {
    CutEvidence evidence = CutEvidence.NONE;
    for (int row = 0; row < brokenRows; row++) {
      evidence = evidence.and(Set.of("hub-1")).and(Set.of());
    }
    evidence = evidence.and(Set.of("hub-1", "hub-2"));
    for (int round = 1; round < Math.min(24, 3 + 3 * brokenRows); round++) {
      assertThat(evidence.proven()).isEmpty();
      evidence = evidence.and(Set.of("hub-2"));
    }

    assertThat(evidence.proven()).containsExactly("hub-2");
  }

  private static boolean provesACut(Random random, double loss) {
    CutEvidence evidence = CutEvidence.NONE;
    for (int round = 0; round < 500 && evidence.proven().isEmpty(); round++) {
      boolean leaderButNotOwner = random.nextDouble() >= loss && random.nextDouble() < loss;
      evidence =
          evidence.and(
              Stream.of("hub-1", "hub-2")
                  .filter(_ -> leaderButNotOwner && random.nextDouble() >= loss)
                  .collect(Collectors.toSet()));
    }
    return !evidence.proven().isEmpty();
  }
}
