package nearjoin.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.OptionalInt;
import nearjoin.common.codec.Hashes;
import nearjoin.results.format.Columns;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.update.NightBefore;
import nearjoin.results.update.RecordRemoval;
import nearjoin.results.update.ResultUpdate;
import nearjoin.results.update.UpdateOptions;
import org.junit.jupiter.api.Test;

/** While some voters cannot read digests, all must build the very same files. */
class FormerLayoutTest {
  /** What release 0.5.0 makes of the same nights. */
  private static final String RELEASED =
      "aee332ccd30bf2359a414fb8ab78c1fb10336aa54e36aea6fb3f33fc36089766";

  @Test
  void nightsAndErasuresGiveTheResultsOfTheReleaseBefore() {
    MessageDigest all = Hashes.sha256();
    for (int seed = 0; seed < 16; seed++) {
      Nights nights = new Nights(seed);
      Result result = Result.EMPTY;
      for (int night = 0; night < 16; night++) {
        ResultDelta delta = nights.next(result);
        UpdateOptions options =
            UpdateOptions.of(result, delta, nights.threshold())
                .withSegmentsOf(1 << (2 + seed % 8))
                .withoutDigests();
        ResultUpdate update =
            ResultUpdate.prepare(
                result, delta, options, NightBefore.of(result), PagedFile::inMemory);
        result = Deltas.received(result, update);
        all.update(HexFormat.of().parseHex(result.digest()));
        update.parts().forEach(part -> all.update(HexFormat.of().parseHex(Columns.digest(part))));
        OptionalInt first = result.records().all().findFirst();
        if (first.isPresent()) {
          RecordRef gone = result.records().ref(first.getAsInt());
          Result erased = RecordRemoval.of(result, gone.office(), gone.id(), PagedFile::inMemory);
          all.update(HexFormat.of().parseHex(erased.digest()));
        }
      }
    }
    assertThat(HexFormat.of().formatHex(all.digest())).isEqualTo(RELEASED);
  }
}
