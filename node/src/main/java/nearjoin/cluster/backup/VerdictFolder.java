package nearjoin.cluster.backup;

import java.util.Optional;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.results.format.PagedFile;

/** A voter's files of verdicts, as far as backups need them. */
public interface VerdictFolder {
  /**
   * Tells whether two histories of verdicts begin with the same events, however those are filed.
   */
  interface Digest {
    void addFile(byte[] content);

    long value();
  }

  /** Begins a digest of the events up to one. Each file that the head names is yet to be added. */
  interface Digests {
    Digest upTo(long lastSerial, VerdictLog.Head head);
  }

  /** Empty if the log has moved to other files. */
  Optional<PagedFile> file(String digest) throws InterruptedException;

  /** Keeps a checked file from a backup, until the log's list of files changes. */
  void restore(byte[] content) throws InterruptedException;

  /** Fetches the files that the log names. Throws if no voter has one. */
  void secure() throws InterruptedException;
}
