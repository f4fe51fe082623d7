package nearjoin.join.signatures.runtime;

import static org.assertj.core.api.Assertions.fail;

import java.nio.file.Path;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.Stamps;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.results.ResultHeap;

/** The context of a node without peers or records, for tests of its working files. */
public final class LoneNode {
  private LoneNode() {}

  public static SignatureContext in(Path folder) {
    return new SignatureContext(
        new MemoryNetwork(1).join("a"),
        _ -> fail("It has no records."),
        Disk.REAL,
        Stamps.of("a"),
        folder,
        Timing.DEFAULT,
        1,
        1,
        new LiveRules(),
        ResultHeap.OF_THIS_NODE);
  }
}
