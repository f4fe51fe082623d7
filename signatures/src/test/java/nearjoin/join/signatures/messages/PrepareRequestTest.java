package nearjoin.join.signatures.messages;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.roles.ColumnMap;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.DateOrder;
import nearjoin.records.store.Position;
import org.junit.jupiter.api.Test;

class PrepareRequestTest {
  @Test
  void aRequestWithAMapKeepsTheLayoutOfClusterVersion3() {
    var map = new ColumnMap(Map.of(ColumnRole.DATE, List.of("sold")), DateOrder.MDY);
    var position = new Position(0, 9, 0, 9, 0);
    var request =
        new PrepareRequest(
            4, -1, "a", 5, 2, 77, 0, List.of(new LoggedCutoff(3, position)), 1, map, 4);
    ByteWriter out = map.write(Versioned.writer(2)).number(4).fixed(-1, Long.BYTES).text("a");
    out.number(5).number(2).fixed(77, Long.BYTES).fixed(0, Long.BYTES);
    byte[] released = position.write(out.number(1).number(3)).toBytes();

    assertThat(request.encode()).isEqualTo(released);
    assertThat(PrepareRequest.decode(released)).isEqualTo(request);
  }
}
