package nearjoin.cluster.witness;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * A voter's {@link Inquiry} about many offices, which is made anew while it falls short. A new one
 * costs bytes for every office, and seldom shows more until an absent witness is back. So only
 * those witnesses are called meanwhile, however many offices wait for them.
 */
public final class RepeatedInquiry {
  private final Transport transport;
  private final Timing timing;
  private final RunLog log;
  private final Supplier<Set<String>> offices;

  /** The absent witnesses that are being called. */
  private final Set<String> probed = new HashSet<>();

  private @Nullable Inquiry inquiry;
  private long rosterVersion;
  private long begunNanos;
  private long probedNanos;
  private boolean witnessIsBack;

  /** The offices are those whose evidence is still wanted. */
  public RepeatedInquiry(
      Transport transport, Timing timing, RunLog log, Supplier<Set<String>> offices) {
    this.transport = transport;
    this.timing = timing;
    this.log = log;
    this.offices = offices;
  }

  /** Every answer in it is from after this object was made. */
  public Evidence about(String office) throws InterruptedException {
    return inquiryAbout(office).about(office);
  }

  private synchronized Inquiry inquiryAbout(String office) throws InterruptedException {
    if (inquiry != null && inquiry.covers(office) && inquiry.hasFailed(office)) {
      probe(inquiry.absentWitnesses());
    }
    if (inquiry == null
        || !inquiry.covers(office)
        || (inquiry.hasFailed(office) && mayShowMore())) {
      Set<String> wanted = new TreeSet<>(offices.get());
      wanted.add(office);
      witnessIsBack = false;
      begunNanos = System.nanoTime();
      probedNanos = begunNanos;
      rosterVersion = log.read(state -> state.roster().version());
      inquiry = Inquiry.byVoter(transport, timing, log.read(state -> state.panelsOf(wanted)));
    }
    return inquiry;
  }

  /** Only a new inquiry shows that a witness has caught up, or that an office has released one. */
  private boolean mayShowMore() {
    return witnessIsBack
        || System.nanoTime() - begunNanos > timing.lull().toNanos()
        || log.read(state -> state.roster().version()) != rosterVersion;
  }

  /** It waits a moment for the answers, which spares the office a further pause. */
  private void probe(Set<String> absent) throws InterruptedException {
    long pause = timing.pause().toNanos();
    if (System.nanoTime() - probedNanos > 2 * pause) {
      probedNanos = System.nanoTime();
      for (String witness : absent) {
        if (probed.add(witness)) {
          Thread.startVirtualThread(() -> call(witness));
        }
      }
    }
    long end = probedNanos + pause;
    while (!probed.isEmpty() && !witnessIsBack && end - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
    }
  }

  private void call(String witness) {
    boolean answered = false;
    try {
      Testimony.CALL.ask(
          transport, witness, Testimony.Question.ABOUT_NOBODY, timing.briefPatience());
      answered = true;
    } catch (NearjoinException | InterruptedException _) {
      // It is still absent.
    } finally {
      synchronized (this) {
        witnessIsBack |= answered;
        probed.remove(witness);
        notifyAll();
      }
    }
  }
}
