package nearjoin.join.postings;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.Join.Outcome;
import nearjoin.join.RunControl;
import nearjoin.join.postings.messages.JoinContext;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.join.postings.office.OfficeService;
import nearjoin.join.postings.verify.RecordQueryHandler;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Snapshots;
import nearjoin.results.ListedPairs;
import nearjoin.results.ResultDelta;

/** A node's whole part in the join: always as an office, and on request as owner or leader. */
public final class PrefixJoin implements OneRunJoin, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(PrefixJoin.class.getName());
  private static final String EPOCH_KEY = "revision";

  private final JoinContext node;
  private final OfficeService office;
  private final TaskServer tasks;

  /** Registers the node's routes. All that it keeps in the folder can be recomputed. */
  public PrefixJoin(Transport transport, Snapshots snapshots, Path workFolder, Tuning tuning) {
    node = new JoinContext(transport, snapshots, workFolder, tuning);
    office = new OfficeService(node);
    tasks = new TaskServer(node);
    node.orders().serve();
    RecordQueryHandler.serve(node);
  }

  @Override
  public Outcome run(RunInput input, RunControl control) throws InterruptedException {
    Epoch epoch = resume(input, Epoch.cutoffs(input), control);
    while (true) {
      PassPlan plan = epoch.plan(input);
      PassPlan.Night night = plan.night();
      if (night != null && night.base().cutoffs().equals(input.cutoffs())) {
        return unchanged(night);
      }
      try (JoinPass pass = new JoinPass(node, input, control, plan)) {
        try {
          Optional<Outcome> outcome = pass.run();
          if (outcome.isPresent()) {
            return outcome.get();
          }
        } catch (NearjoinException e) {
          if (e.code() == ErrorCode.STATE_LOST) {
            // Where no office is to blame, the order is lost, and with it the use of every index.
            Set<String> lost = pass.lostState();
            epoch = epoch.losing(lost.isEmpty() ? input.cutoffs().keySet() : lost);
          } else if (e.code() == ErrorCode.LEDGER_MISMATCH && night != null) {
            // Saved state may be the cause, and would be so again every night.
            LOG.log(Level.WARNING, "Run {0} starts from nothing. {1}", input.run(), e.getMessage());
            epoch = epoch.unbalanced(String.valueOf(e.getMessage()));
          } else {
            throw e;
          }
          control.decide(EPOCH_KEY, epoch.encode());
        }
      } catch (IOException e) {
        throw Parallel.explain(e);
      }
    }
  }

  @Override
  public void headStart(RunInput present, Set<String> absent, RunControl control)
      throws InterruptedException {
    EarlyIndexing start = EarlyIndexing.of(present, absent).orElse(null);
    if (start == null) {
      return;
    }
    RunInput input = start.input();
    PassPlan plan = resume(input, Epoch.kindOfPass(input), control).plan(input);
    try (JoinPass pass = new JoinPass(node, input, control, plan)) {
      pass.prepare(start.present(plan));
    } catch (IOException e) {
      throw Parallel.explain(e);
    }
  }

  @Override
  public void forgetOwnRecords() throws IOException, InterruptedException {
    // Work that went on would write the erased record's postings again.
    node.gate()
        .runAlone(
            tasks::dropAll,
            () -> {
              office.forget();
              node.workspace().clear();
            });
  }

  @Override
  public void close() {
    tasks.close();
    node.cores().close();
    office.close();
  }

  /**
   * Goes on with the logged pass if it has this basis, or was a head start for a pass like this.
   */
  private static Epoch resume(RunInput input, long basis, RunControl control)
      throws InterruptedException {
    Epoch logged = control.decision(EPOCH_KEY).map(ByteReader::new).map(Epoch::read).orElse(null);
    if (logged != null && logged.basis() == basis) {
      return logged;
    }
    int number = 0;
    if (logged != null) {
      number = logged.number() + (logged.basis() == Epoch.kindOfPass(input) ? 0 : 1);
    }
    Epoch epoch = new Epoch(number, basis, Set.of(), "");
    control.decide(EPOCH_KEY, epoch.encode());
    return epoch;
  }

  /** No office has written anything, so nobody is asked and all state stays where it is. */
  private static Outcome unchanged(PassPlan.Night night) {
    ResultDelta nothing = new ResultDelta(false, Set.of(), Map.of(), ListedPairs.NONE, List.of());
    return new Outcome(nothing, night.base().checkpoint(), Map.of("mode", "nothing changed"));
  }
}
