package nearjoin.lab.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Records that have no pair under the defaults, two as people, and one of those as a parcel too.
 */
final class TwoRules {
  private TwoRules() {}

  static Path writeRules(Path folder) throws IOException {
    return Files.writeString(
        folder.resolve("rules.json"),
        """
        [{"name": "people", "fields": ["owner"], "tokeniser": "qgram:2", "threshold": "0.5"},
         {"name": "parcels", "where": {"kind": ["parcel"]}, "fields": ["street"]}]
        """);
  }

  /** The parcels are a pair if south's is in Mill Lane. */
  static Path writeRecords(Path folder, String southsStreet) throws IOException {
    Path records = Files.createTempDirectory(folder, "records");
    String rows = "id,kind,owner,street\n1,parcel,%s,%s\n2,deed,%s,Quay Road\n";
    Files.writeString(
        records.resolve("north.csv"), rows.formatted("Ada Lovelace", "Mill Lane", "Grace Hopper"));
    Files.writeString(
        records.resolve("south.csv"), rows.formatted("Ada Lovelase", southsStreet, "Grace Hoper"));
    return records;
  }
}
