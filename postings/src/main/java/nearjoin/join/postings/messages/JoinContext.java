package nearjoin.join.postings.messages;

import java.nio.file.Path;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Snapshots;

/** What a node's roles in the join share. */
public record JoinContext(
    Transport transport,
    Snapshots snapshots,
    Tuning tuning,
    Workspace workspace,
    WorkGate gate,
    TokenOrderCache orders,
    ComputePool cores) {

  public JoinContext(Transport transport, Snapshots snapshots, Path folder, Tuning tuning) {
    this(
        transport,
        snapshots,
        tuning,
        new Workspace(folder),
        new WorkGate(),
        new TokenOrderCache(transport, tuning, folder),
        new ComputePool());
  }
}
