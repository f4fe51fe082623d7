package nearjoin.join.signatures.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.cluster.erasure.TextSearch;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.runtime.LoneNode;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.verify.PairVerifier;
import nearjoin.records.tokens.MatchSettings;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner defers pairs only when it lacks room, which no small cluster's history shows. */
class ErasedDeferredPairsTest {
  /** Few tokens lie in the manifest, and many in a file of their own. */
  @ParameterizedTest
  @ValueSource(ints = {20, 5000})
  void theirTokensLeaveTheFiles(int tokens, @TempDir Path folder) throws IOException {
    ManifestFolder files = new ManifestFolder(LoneNode.in(folder), folder);
    DeferredPairs deferred = new DeferredPairs(files, MatchSettings.DEFAULT.threshold());
    PairVerifier verifier = new PairVerifier(MatchSettings.DEFAULT.threshold(), _ -> {});
    List<String> stems = List.of("erased", "spared");
    for (int office = 0; office < stems.size(); office++) {
      String stem = stems.get(office);
      long id = SignatureId.of(office, 0);
      ByteWriter saved = new ByteWriter().number(1).number(id).number(tokens).number(1);
      saved.list(IntStream.range(0, tokens).mapToObj(at -> stem + at).toList(), saved::text);
      verifier.read(new ByteReader(saved.number(0).toBytes()));
      verifier.addBySizes(id, SignatureId.of(stems.size(), office), tokens, tokens, 1);
    }
    verifier.setAside(office -> office == stems.size(), deferred::add);
    files.commit(deferred::write, deferred.blobs());
    assertThat(TextSearch.filesWith("erased", folder)).isNotEmpty();

    deferred.drop(id -> SignatureId.office(id) == 0, 0);
    files.commit(deferred::write, deferred.blobs());

    assertThat(TextSearch.filesWith("erased", folder)).isEmpty();
    assertThat(TextSearch.filesWith("spared", folder)).isNotEmpty();
  }
}
