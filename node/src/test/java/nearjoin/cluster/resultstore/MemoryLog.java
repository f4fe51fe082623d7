package nearjoin.cluster.resultstore;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** The run log of a lone voter, with no Raft and no disk. It outlasts its voter's crashes. */
public final class MemoryLog implements RunLog {
  /** Those to whom it was asked to hand over the lead. */
  public final List<String> successors = new ArrayList<>();

  /** As Raft would name them. */
  public Set<String> voters = Set.of(LoneVoter.NAME);

  private final LogState state;
  private long applied;
  private Predicate<Entry> lostAnswer = _ -> false;

  MemoryLog(LogState state) {
    this.state = state;
  }

  /** The next such entry is applied, but its caller fails. */
  public synchronized void loseAnswerTo(Class<? extends Entry> kind) {
    lostAnswer = kind::isInstance;
  }

  public synchronized MemoryLog copy() {
    return new MemoryLog(ControlCodec.decodeSnapshot(ControlCodec.encode(state)));
  }

  @Override
  public synchronized <T> T read(Function<LogState, T> reader) {
    return reader.apply(state);
  }

  @Override
  public synchronized void append(Entry entry) {
    state.apply(ControlCodec.decode(ControlCodec.encode(entry), Entry.class));
    applied++;
    if (lostAnswer.test(entry)) {
      lostAnswer = _ -> false;
      throw new NearjoinException(ErrorCode.NOT_LEADER, "The answer was lost.");
    }
  }

  @Override
  public void submit(Entry entry) {
    append(entry);
  }

  @Override
  public synchronized long applied() {
    return applied;
  }

  @Override
  public void awaitApplied(long index) {}

  @Override
  public void dropEntriesUpTo(long index) {}

  @Override
  public boolean knowsALeader() {
    return true;
  }

  @Override
  public boolean leads() {
    return true;
  }

  @Override
  public String requireLeader() {
    return LoneVoter.NAME;
  }

  @Override
  public boolean alive() {
    return true;
  }

  @Override
  public boolean isUndisputed() {
    return true;
  }

  @Override
  public Optional<String> whyHalted() {
    return Optional.empty();
  }

  @Override
  public Optional<String> obstacle() {
    return Optional.empty();
  }

  @Override
  public boolean confirmFounded() {
    return read(LogState::founded);
  }

  @Override
  public void found(Entry founding) {
    append(founding);
  }

  @Override
  public void trustDisk() {}

  @Override
  public void acceptLosses(long atMillis) {}

  @Override
  public Set<String> voters() {
    return voters;
  }

  @Override
  public void setVoters(Set<String> voters) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void handOverTo(String successor) {
    successors.add(successor);
  }

  @Override
  public void close() {}
}
