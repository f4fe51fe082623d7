package nearjoin.verdicts.store;

import nearjoin.cluster.backup.VerdictFolder;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.results.format.PagedFile;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.model.VerdictEvent;
import nearjoin.verdicts.model.VerdictFile;

/** A digest of the events up to one, by which backups are compared. */
public final class HistoryDigest implements VerdictFolder.Digest {
  private final long lastSerial;
  private long sum;

  /** Each of the files that the head names is yet to be added. */
  public HistoryDigest(long lastSerial, VerdictLog.Head head) {
    this.lastSerial = lastSerial;
    long serial = head.flushedUpTo();
    for (byte[] event : head.recent()) {
      add(VerdictFile.Row.of(++serial, event));
    }
  }

  @Override
  public void addFile(byte[] content) {
    VerdictFile.open(PagedFile.inMemory(content)).rows().forEach(this::add);
  }

  @Override
  public long value() {
    return sum;
  }

  /** It leaves out notes, digests and facts, which an erasure by some release takes away. */
  private void add(VerdictFile.Row row) {
    if (row.serial() <= lastSerial) {
      VerdictEvent event = row.decode().event();
      Verdict verdict = event.verdict();
      ByteWriter out = new ByteWriter().number(row.serial()).text(event.kind().name());
      out.fixed(event.key().all(), Long.BYTES).fixed(event.versions(), Long.BYTES);
      out.text(event.by()).number(event.at().getEpochSecond());
      out.text(verdict == null ? "" : verdict.finding() + " " + verdict.assignee());
      sum += Hashes.digest(out.toBytes());
    }
  }
}
