package nearjoin.client.sync;

import java.util.List;
import java.util.Map;
import nearjoin.client.Connection;
import nearjoin.client.Target;
import nearjoin.common.json.Json;
import nearjoin.records.sources.GoodPass;
import nearjoin.records.sources.PassUnderWay;
import nearjoin.records.sources.Source;

/** An office's register of its sources. */
public record SourceClient(String office, Connection connection) {
  public void forget(String name) throws InterruptedException {
    connection.send("DELETE", Target.of("offices", office, "sources", name), new byte[0]);
  }

  List<Source> list() throws InterruptedException {
    return connection
        .get(Target.of("offices", office, "sources"))
        .path("sources")
        .valueStream()
        .map(source -> Json.MAPPER.convertValue(source, Source.class))
        .toList();
  }

  void underWay(String name, PassUnderWay pass) throws InterruptedException {
    connection.send("POST", Target.of("offices", office, "sources", name, "passes"), pass);
  }

  /** False if another pass of the source was noted first. */
  boolean passed(String name, GoodPass pass) throws InterruptedException {
    return !connection
        .send("PUT", Target.of("offices", office, "sources", name), pass)
        .path("overtaken")
        .asBoolean();
  }

  void failed(String name) throws InterruptedException {
    connection.send("POST", Target.of("offices", office, "sources", name, "failure"), Map.of());
  }
}
