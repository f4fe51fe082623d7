package nearjoin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;

class SilenceWatchTest {
  private static final long HOUR = 3_600;
  private static final Patience BRIEF =
      new Patience(Patience.DEFAULT.silence(), Duration.ofSeconds(3), _ -> {});

  private long seconds;

  @Test
  void anUploadThatKeepsArrivingIsNeverCutOff() {
    assertThat(waited(watch(Patience.DEFAULT, false, OptionalLong::of))).isEqualTo(HOUR);
    assertThat(waited(watch(BRIEF, false, OptionalLong::of))).isEqualTo(HOUR);
  }

  @Test
  void aCallThatTheNodeHasLostOrIsStuckOnEndsAfterOneSilence() {
    assertThat(waited(watch(BRIEF, true, _ -> OptionalLong.empty()))).isEqualTo(60);
    assertThat(waited(watch(BRIEF, false, _ -> OptionalLong.of(0)))).isEqualTo(60);
  }

  @Test
  void aDownloadThatTheNodeIsWorkingOnGetsTenMinutes() {
    assertThat(waited(watch(BRIEF, true, _ -> OptionalLong.of(0)))).isEqualTo(600);
  }

  @Test
  void aFrozenNodeUsesUpThePatience() {
    assertThat(waited(frozen(Patience.DEFAULT))).isEqualTo(60);
    assertThat(waited(frozen(BRIEF.once()))).isEqualTo(6);
    SilenceWatch watch = frozen(BRIEF);
    assertThat(waited(watch)).isEqualTo(6);

    NearjoinException silent = new NearjoinException(ErrorCode.UNREACHABLE, "silent");
    assertThatThrownBy(() -> new Retries(1, BRIEF).after(silent, watch.unheardFor()))
        .isSameAs(silent);
  }

  @Test
  void aFrozenNodeIsLeftEarlyForAnotherUnlessTheUploadMayHaveFilledTheLink() {
    for (int bytes : new int[] {100, 1 << 20}) {
      SilenceWatch watch = frozen(Patience.DEFAULT);
      watch.expectStandIn(bytes);
      assertThat(waited(watch)).isEqualTo(bytes == 100 ? 6 : 60);
    }
  }

  @Test
  void aShortPatienceDoesNotHurryAProbeThatIsBehindAnUpload() {
    SilenceWatch watch = frozen(BRIEF);
    var _ = watch.watch(HttpRequest.newBuilder(), "POST", new byte[1 << 20]);
    assertThat(waited(watch)).isEqualTo(60);
  }

  private SilenceWatch watch(Patience patience, boolean download, LongFunction<OptionalLong> node) {
    return new SilenceWatch(
        (_, _) -> CompletableFuture.completedFuture(node.apply(seconds)),
        this::nanos,
        patience,
        download);
  }

  private SilenceWatch frozen(Patience patience) {
    return new SilenceWatch((_, _) -> new CompletableFuture<>(), this::nanos, patience, false);
  }

  private long nanos() {
    return Duration.ofSeconds(seconds).toNanos();
  }

  private long waited(SilenceWatch watch) {
    long start = seconds;
    while (seconds - start < HOUR && !watch.isOver()) {
      seconds++;
    }
    return seconds - start;
  }
}
