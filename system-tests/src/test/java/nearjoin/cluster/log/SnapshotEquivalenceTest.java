package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotEquivalenceTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aStateThatIsReloadedAtAnyEntryEqualsOneThatNeverWas(long seed) {
    RandomEntries entries = new RandomEntries(seed);
    Random reloads = new Random(seed);
    StateDigest remembering = new StateDigest();
    StateDigest other = new StateDigest();
    LogState unbroken = new LogState();
    LogState reloaded = new LogState();

    for (int index = 0; index < 1000; index++) {
      byte[] entry = ControlCodec.encode(entries.next(unbroken));
      assertThat(outcome(reloaded, entry)).isEqualTo(outcome(unbroken, entry));
      if (reloads.nextInt(seed % 2 == 0 ? 5 : 100) == 0) {
        reloaded = ControlCodec.decodeSnapshot(ControlCodec.encode(reloaded));
      }
      assertThat(reloaded.runs().kept())
          .as("after entry %d", index)
          .isEqualTo(unbroken.runs().kept());
      assertThat(other.of(reloaded))
          .as("after entry %d", index)
          .isEqualTo(remembering.of(unbroken));
    }

    assertThat(unbroken.runs().latestComplete().orElseThrow().run()).isGreaterThan(64);
    assertThat(new StateDigest().of(unbroken)).isEqualTo(remembering.of(unbroken));
  }

  @Test
  void theDigestChangesExactlyWhenTheSnapshotDoes() {
    RandomEntries entries = new RandomEntries(7);
    StateDigest digest = new StateDigest();
    LogState state = new LogState();
    for (int index = 0; index < 400; index++) {
      byte[] before = ControlCodec.encode(state);
      long digestBefore = digest.of(state);
      outcome(state, ControlCodec.encode(entries.next(state)));
      assertThat(digest.of(state) == digestBefore)
          .isEqualTo(Arrays.equals(ControlCodec.encode(state), before));
    }
  }

  /**
   * Jackson would fill it with a hashed one, whose order is not that of the field's first value.
   */
  @Test
  void noPartOfTheStateKeepsASetOrMapWithoutAnOrder() {
    assertThat(
            new ClassFileImporter()
                    .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                    .importPackages("nearjoin.cluster.log")
                    .stream()
                    .filter(type -> !type.isRecord())
                    .flatMap(type -> type.getFields().stream())
                    .filter(field -> field.isAnnotatedWith(JsonProperty.class))
                    .filter(
                        field ->
                            field.getRawType().isEquivalentTo(Set.class)
                                || field.getRawType().isEquivalentTo(Map.class)))
        .isEmpty();
  }

  private static String outcome(LogState state, byte[] entry) {
    try {
      state.apply(ControlCodec.decode(entry, Entry.class));
      return "applied";
    } catch (NearjoinException e) {
      return e.getMessage();
    }
  }
}
