package nearjoin.cluster.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import nearjoin.cluster.entities.EntityStore;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.WebhookOutbox;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.ClusterId;
import nearjoin.records.store.BranchPosition;
import nearjoin.results.format.PagedFile;

/** Everything that the voters held at one moment, open on one of them. Later runs don't show. */
public final class VoterBackup {
  private final Map<BackupEntry, ByteBuffer> entries = new LinkedHashMap<>();

  /**
   * Leaves out results and entities that no voter has any more. Throws {@code NOT_READY} if the log
   * moved on.
   *
   * @param witnessed by office, the positions that its witnesses hold
   */
  public VoterBackup(
      ClusterId cluster,
      RunLog log,
      ResultStore results,
      VerdictFolder verdicts,
      EntityStore entities,
      Map<String, List<BranchPosition>> witnessed)
      throws InterruptedException {
    LogState state =
        ControlCodec.decodeSnapshot(log.readConfirmed(ControlCodec::encode)).requireRestored();
    state.addWitnessed(witnessed);
    state.webhook().ifPresent(WebhookOutbox::forgetSecrets);
    SavedState saved = new SavedState(cluster, ControlCodec.encode(state));
    for (String digest : state.verdictLog().head().files()) {
      add(BackupEntry.Kind.VERDICTS, verdicts.file(digest).orElseThrow(VoterBackup::logMovedOn));
    }
    entities.filesOf(state.entityLog()).forEach(it -> add(BackupEntry.Kind.ENTITIES, it));
    for (String digest : state.runs().files()) {
      results
          .file(digest)
          .ifPresent(
              it ->
                  entries.put(new BackupEntry(BackupEntry.Kind.BLOB, digest), ByteBuffer.wrap(it)));
    }
    for (RunReport run : state.runs().held()) {
      String digest = run.facts().digest();
      // A result of version 1 has a digest of another kind, and needs no file but its own.
      results
          .result(digest)
          .filter(result -> result.digest().equals(digest))
          .ifPresent(
              result ->
                  result
                      .segments()
                      .files()
                      .values()
                      .forEach(it -> add(BackupEntry.Kind.RESULT, it)));
    }
    if (!log.read(now -> now.runs().files().containsAll(state.runs().files()))) {
      throw logMovedOn();
    }
    entries.put(BackupEntry.STATE, ByteBuffer.wrap(saved.encode()));
  }

  public void writeTo(OutputStream out) throws IOException {
    ZipOutputStream zip = new ZipOutputStream(out);
    // Ids and bit-packed numbers hardly shrink.
    zip.setLevel(Deflater.NO_COMPRESSION);
    WritableByteChannel channel = Channels.newChannel(zip);
    for (Map.Entry<BackupEntry, ByteBuffer> entry : entries.entrySet()) {
      zip.putNextEntry(new ZipEntry(entry.getKey().name()));
      channel.write(entry.getValue().duplicate());
    }
    zip.finish();
  }

  private void add(BackupEntry.Kind kind, PagedFile file) {
    entries.put(new BackupEntry(kind, file.digest()), file.content());
  }

  private static NearjoinException logMovedOn() {
    return new NearjoinException(
        ErrorCode.NOT_READY, "The voters' files changed while they were opened.");
  }
}
