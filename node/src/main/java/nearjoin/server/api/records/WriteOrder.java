package nearjoin.server.api.records;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Lets a client send a bulk write before the last is acknowledged. The write names the fencing
 * token of the one that it follows, and saves nothing unless all of that is saved. Memory is
 * enough, since a write that follows an unknown one is refused. Thread-safe.
 */
final class WriteOrder {
  /** Far more than can be open at once. */
  private static final int REMEMBERED_WRITES = 1_000;

  private final LinkedHashMap<Long, Progress> byToken = new LinkedHashMap<>();
  private final Duration longestWait;

  /** Each ends as false if the write fails before that step. */
  private record Progress(CompletableFuture<Boolean> saving, CompletableFuture<Boolean> saved) {
    Progress() {
      this(new CompletableFuture<>(), new CompletableFuture<>());
    }
  }

  /** One request's place in its series. The waits throw {@code SUPERSEDED} if it has none. */
  final class Turn implements AutoCloseable {
    private final Optional<Progress> before;
    private final Progress own;

    private Turn(Optional<Progress> before, Progress own) {
      this.before = before;
      this.own = own;
    }

    /**
     * Call it before taking memory for the body. A series then holds two bodies at most, and never
     * keeps out the write that it waits for.
     */
    void awaitReading() throws InterruptedException {
      await(before.map(Progress::saving));
    }

    void awaitSaving() throws InterruptedException {
      await(before.map(Progress::saved));
      own.saving.complete(true);
    }

    void allIsSaved() {
      own.saved.complete(true);
    }

    @Override
    public void close() {
      own.saving.complete(false);
      own.saved.complete(false);
    }
  }

  WriteOrder(Duration longestWait) {
    this.longestWait = longestWait;
  }

  synchronized Turn enter(Optional<Long> token, Optional<Long> follows) {
    if (follows.isPresent() && token.filter(own -> own > follows.get()).isEmpty()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "'follows' needs a 'fencing_token' that was taken after it.");
    }
    return new Turn(follows.map(this::of), token.map(this::of).orElseGet(Progress::new));
  }

  /** A write may arrive after the one that follows it. */
  private Progress of(long token) {
    if (byToken.size() > REMEMBERED_WRITES) {
      byToken.pollFirstEntry();
    }
    return byToken.computeIfAbsent(token, _ -> new Progress());
  }

  private void await(Optional<CompletableFuture<Boolean>> step) throws InterruptedException {
    try {
      if (step.isPresent() && !step.get().get(longestWait.toNanos(), TimeUnit.NANOSECONDS)) {
        throw outOfTurn();
      }
    } catch (ExecutionException | TimeoutException e) {
      throw outOfTurn();
    }
  }

  private static NearjoinException outOfTurn() {
    return new NearjoinException(
        ErrorCode.SUPERSEDED, "The write that this one follows is not saved. Send that first.");
  }
}
