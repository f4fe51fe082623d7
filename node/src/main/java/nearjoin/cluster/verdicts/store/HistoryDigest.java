package nearjoin.cluster.verdicts.store;

import nearjoin.cluster.log.VerdictLog;
import nearjoin.cluster.verdicts.model.Verdict;
import nearjoin.cluster.verdicts.model.VerdictEvent;
import nearjoin.cluster.verdicts.model.VerdictFile;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.results.format.PagedFile;

/** Tells whether two histories of verdicts begin with the same events, however those are filed. */
public final class HistoryDigest {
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

  public void addFile(byte[] content) {
    VerdictFile.open(PagedFile.inMemory(content)).rows().forEach(this::add);
  }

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
