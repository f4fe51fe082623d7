package nearjoin.server.node.office;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import nearjoin.cluster.coordinator.PublicationNotice;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;
import nearjoin.server.node.context.ClusterCopies;
import nearjoin.server.node.context.NodeCalls.SeenRuns;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.StateFile;
import org.jspecify.annotations.Nullable;

/** What this office keeps of the {@link PublicationNotice}s, on each disk that works. */
final class AnnouncedRuns {
  private static final FileFormat FORMAT = new FileFormat("announced runs", 1);

  private final StateFile<Heard> file;
  private Heard heard;

  /** The first since this process began, or was last no member. */
  private volatile @Nullable PublicationNotice first;

  /**
   * @param run the highest that was announced
   * @param doubt that of its notice
   * @param earlier the highest run before that doubt
   */
  private record Heard(
      @JsonProperty("run") long run,
      @JsonProperty("doubt") long doubt,
      @JsonProperty("earlier") long earlier) {
    long before(long otherDoubt) {
      return otherDoubt == doubt ? earlier : run;
    }

    /** A late notice must not make the runs since a doubt look like runs from before it. */
    Heard with(PublicationNotice notice) {
      return notice.run() <= run
          ? this
          : new Heard(notice.run(), notice.doubt(), before(notice.doubt()));
    }
  }

  AnnouncedRuns(NodeContext context) {
    file = StateFile.of(Heard.class, context.onBothDisks(ClusterCopies.ANNOUNCED_RUNS, FORMAT));
    heard =
        file.intactCopies().max(Comparator.comparingLong(Heard::run)).orElse(new Heard(0, 0, 0));
  }

  /** Returns the answer to the notice. */
  synchronized byte[] note(PublicationNotice notice) {
    heard = heard.with(notice);
    file.saveSomewhere(heard);
    if (first == null) {
      first = notice;
    }
    return new ByteWriter().number(heard.before(notice.doubt())).toBytes();
  }

  /** Runs complete without a retired office, so it can no longer vouch for them. */
  void noteRetired() {
    first = null;
  }

  synchronized SeenRuns answer(long doubt, long lastCutoff) {
    PublicationNotice since = first;
    return new SeenRuns(lastCutoff, heard.before(doubt), since != null && since.doubt() != doubt);
  }
}
