package nearjoin.server.node.membership;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Branch;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.StateFile;
import org.jspecify.annotations.Nullable;

/**
 * The losses that operators have accepted at this office, kept on both its disks and in its
 * backups. A run log that is restored, or otherwise goes back, may forget them. The office then has
 * them logged again.
 */
public final class KnownLosses {
  private static final System.Logger LOG = System.getLogger(KnownLosses.class.getName());
  private static final FileFormat FORMAT = new FileFormat("accepted-losses", 1);
  private static final Call<Nothing, Losses> FETCH =
      new Call<>(172, "members", Nothing.class, Losses.class);
  private static final Call<Forgotten, Nothing> LOG_AGAIN =
      new Call<>(173, "members", Forgotten.class, Nothing.class);

  private final AnyVoter voters;
  private final StateFile<Losses> file;
  private volatile Losses known;

  /** Oldest first. */
  private record Losses(@JsonProperty("losses") List<AcceptedLoss> all) {
    int incarnation() {
      return all.isEmpty() ? 0 : all.getLast().incarnation();
    }
  }

  /** See {@link Entry.AcceptLoss}. */
  private record Forgotten(
      @JsonProperty("loss") AcceptedLoss loss,
      @JsonProperty("reached") BranchPosition reached,
      @JsonProperty("earlier") List<AcceptedLoss> earlier) {
    Forgotten {
      earlier = Objects.requireNonNullElse(earlier, List.of());
    }
  }

  public KnownLosses(NodeContext context, AnyVoter voters) {
    this.voters = voters;
    file = StateFile.of(Losses.class, context.onBothDisks("accepted-losses", FORMAT));
    known =
        file.intactCopies()
            .max(Comparator.comparingInt(Losses::incarnation))
            .orElse(new Losses(List.of()));
  }

  /** Empty if there are none. */
  public byte[] forBackup() {
    Losses losses = known;
    return losses.all().isEmpty() ? new byte[0] : file.encoder().apply(losses);
  }

  /** Takes in those that a restore has left. Their file stays until both disks have them. */
  public synchronized void takeIn(SealedFile restored) {
    Losses backedUp =
        StateFile.of(Losses.class, List.of(restored)).intactCopies().findAny().orElse(null);
    if (backedUp == null) {
      return;
    } else if (backedUp.incarnation() > known.incarnation()) {
      known = backedUp;
    }
    try {
      file.save(known);
      restored.disk().delete(restored.path());
    } catch (NearjoinException | IOException e) {
      LOG.log(Level.WARNING, e.getMessage());
    }
  }

  /** A voter's side. An office reads and logs only its own losses. */
  public static void serve(RunLog log, Transport members) {
    FETCH.serve(
        members,
        (office, _) ->
            new Losses(
                log.readCommitted(
                    state ->
                        state.losses().stream()
                            .filter(it -> it.office().equals(office))
                            .toList())));
    LOG_AGAIN.serve(
        members,
        (office, forgotten) -> {
          if (Stream.concat(Stream.of(forgotten.loss()), forgotten.earlier().stream())
              .anyMatch(it -> !it.office().equals(office))) {
            throw new NearjoinException(ErrorCode.NOT_ALLOWED, "That loss is another office's.");
          }
          log.submit(
              new Entry.AcceptLoss(forgotten.loss(), forgotten.reached(), forgotten.earlier()));
          return NOTHING;
        });
  }

  /** Whether only losses that were accepted lie between the run log's position and the store's. */
  public boolean explain(@Nullable Position logged, Position now) {
    Losses losses = known;
    return (logged == null ? 0 : logged.incarnation()) < now.incarnation()
        && losses.incarnation() == now.incarnation()
        && losses.all().getLast().survivingSequence() <= now.sequence();
  }

  /** Call it only if they {@link #explain} the store's position. A repeat changes nothing. */
  public void logAgain(BranchPosition now) throws InterruptedException {
    List<AcceptedLoss> all = known.all();
    for (AcceptedLoss loss : all) {
      // Of an earlier incarnation only the number counts, since the next entry ends it.
      BranchPosition reached =
          loss.incarnation() == now.incarnation()
              ? now
              : BranchPosition.of(loss.incarnation(), loss.survivingSequence(), 0, Branch.NONE);
      voters.askEachOnce(
          LOG_AGAIN, new Forgotten(loss, reached, all.subList(0, all.indexOf(loss))));
    }
  }

  /** A failure leaves it to the next check-in. */
  public void learn(@Nullable Position logged) throws InterruptedException {
    if (logged == null || logged.incarnation() == 0) {
      return;
    }
    try {
      Losses fetched = voters.askEachOnce(FETCH, NOTHING);
      if (fetched.incarnation() == logged.incarnation()) {
        keep(fetched);
      }
    } catch (NearjoinException e) {
      LOG.log(Level.INFO, "The accepted losses are saved later: {0}", e.getMessage());
    }
  }

  private synchronized void keep(Losses losses) {
    known = losses;
    file.trySave(losses);
  }
}
