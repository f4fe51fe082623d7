package nearjoin.cluster.witness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import nearjoin.cluster.log.Panels;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.BranchPosition;
import org.jspecify.annotations.Nullable;

/** One question to each witness of some offices. Every answer is from after the inquiry began. */
public final class Inquiry {
  private final Map<String, Panels> panels;
  private final long endNanos;
  private final Map<String, Testimony> answers = new HashMap<>();
  private final Set<String> unfinished = new HashSet<>();
  private final Set<String> absent = new HashSet<>();

  private Inquiry(Map<String, Panels> panels, Timing timing) {
    this.panels = panels;
    endNanos = System.nanoTime() + timing.witnessWait().toNanos();
  }

  /** See {@link Testimony.Question} for the process. */
  public static Inquiry byOffice(
      Transport transport, Timing timing, Panels own, @Nullable Long process) {
    Inquiry inquiry = new Inquiry(Map.of(transport.self(), own), timing);
    inquiry.ask(
        transport, timing.briefPatience(), it -> new Testimony.Question(it, false, process));
    return inquiry;
  }

  /** A voter reads the run log too. The panels are by office. */
  public static Inquiry byVoter(Transport transport, Timing timing, Map<String, Panels> panels) {
    Inquiry inquiry = new Inquiry(panels, timing);
    inquiry.ask(transport, timing.briefPatience(), it -> new Testimony.Question(it, true));
    return inquiry;
  }

  /** What those who answer hold for the offices, beyond the run log's own positions. */
  public static Map<String, List<BranchPosition>> positionsOf(
      Set<String> offices, Transport transport, Timing timing, RunLog log)
      throws InterruptedException {
    Inquiry inquiry = byVoter(transport, timing, log.read(state -> state.panelsOf(offices)));
    Map<String, List<BranchPosition>> positions = new TreeMap<>();
    for (String office : offices) {
      positions.put(office, inquiry.about(office).positions());
    }
    return positions;
  }

  /** Waits briefly for a quorum of each panel. The calls that are still out then run on. */
  public synchronized Evidence about(String office) throws InterruptedException {
    Panels its = panelsOf(office);
    while (!its.all().stream().allMatch(panel -> Evidence.hasQuorum(office, panel, answers))
        && awaitsAnswers(office)
        && endNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
    }
    return Evidence.of(office, its, answersAbout(office));
  }

  boolean covers(String office) {
    return panels.containsKey(office);
  }

  /** Whether asking again about the office could show more than waiting for this inquiry. */
  synchronized boolean hasFailed(String office) {
    return !awaitsAnswers(office)
        && Evidence.of(office, panelsOf(office), answersAbout(office)).weight()
            != Evidence.Weight.COMPLETE;
  }

  /** Those whose calls have failed. */
  synchronized Set<String> absentWitnesses() {
    return Set.copyOf(absent);
  }

  /** By witness. */
  synchronized Map<String, Testimony> answersAbout(String office) {
    Map<String, Testimony> theirs = new HashMap<>(answers);
    theirs.keySet().retainAll(panelsOf(office).witnesses());
    return theirs;
  }

  private boolean awaitsAnswers(String office) {
    return panelsOf(office).witnesses().stream().anyMatch(unfinished::contains);
  }

  private Panels panelsOf(String office) {
    return Objects.requireNonNull(panels.get(office), office);
  }

  private synchronized void ask(
      Transport transport, Duration patience, Function<List<String>, Testimony.Question> about) {
    Map<String, List<String>> offices = new TreeMap<>();
    panels.forEach(
        (office, its) ->
            its.witnesses()
                .forEach(it -> offices.computeIfAbsent(it, _ -> new ArrayList<>()).add(office)));
    unfinished.addAll(offices.keySet());
    offices.forEach(
        (witness, its) -> {
          Testimony.Question question = about.apply(its);
          Thread.startVirtualThread(() -> ask(transport, witness, question, patience));
        });
  }

  private void ask(
      Transport transport, String witness, Testimony.Question question, Duration patience) {
    try {
      Testimony answer = Testimony.CALL.ask(transport, witness, question, patience);
      synchronized (this) {
        answers.put(witness, answer);
      }
    } catch (NearjoinException | InterruptedException _) {
      // The evidence names it as absent.
    } finally {
      synchronized (this) {
        unfinished.remove(witness);
        if (!answers.containsKey(witness)) {
          absent.add(witness);
        }
        notifyAll();
      }
    }
  }
}
