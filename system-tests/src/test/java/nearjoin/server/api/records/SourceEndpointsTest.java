package nearjoin.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.client.ClusterClient;
import nearjoin.client.OfficeClient;
import nearjoin.client.Target;
import nearjoin.records.sources.LoadedFiles;
import nearjoin.server.api.LoneOffice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceEndpointsTest {
  @Test
  void anOfficeSaysHowFarItsLoadsReach(@TempDir Path folder) throws Exception {
    try (LoneOffice north = new LoneOffice(folder, "north");
        ClusterClient client = north.client()) {
      OfficeClient office = client.office("north");
      Target loads = Target.of("offices", "north", "loads");
      office.put("loaded", "{\"text\":\"deed\"}".getBytes(UTF_8));
      office.connection().send("POST", loads, new LoadedFiles("b0123456789abcdef", 0, 1));
      office.put("typed", "{\"text\":\"deed\"}".getBytes(UTF_8));

      assertThat(office.connection().get(loads).path("loaded_until").asLong()).isOne();
    }
  }
}
