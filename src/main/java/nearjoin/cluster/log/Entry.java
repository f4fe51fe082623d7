package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import nearjoin.records.store.Position;
import org.jspecify.annotations.Nullable;

/**
 * Everything that can be logged. {@link LogState#apply} gives each its meaning. An entry carries
 * any time that it needs, so that applying it reads no clock, and repeating one does no harm.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "entry")
public sealed interface Entry {

  /** Changes nothing. That it commits proves that its leader still had a quorum. */
  record Barrier() implements Entry {}

  record Found(List<Member> members, Settings settings, long atMillis) implements Entry {}

  record ChangeSettings(Settings settings, long atMillis) implements Entry {}

  record PutMember(Member member) implements Entry {}

  record SetVoter(String office, boolean voter) implements Entry {}

  record Retire(String office, long atMillis) implements Entry {}

  record Revoke(String serial) implements Entry {}

  record AcceptLoss(AcceptedLoss loss, Position surviving) implements Entry {}

  record PutVerdict(String key, @Nullable String verdict) implements Entry {}

  record RequestRun(String key, long atMillis, long deadlineAtMillis) implements Entry {}

  record RequestNight(long startMillis, RequestRun request) implements Entry {}

  record Begin(Attempt attempt) implements Entry {}

  record LogCutoffs(Attempt attempt, Map<String, Position> cutoffs) implements Entry {}

  record Decide(Attempt attempt, String key, byte[] value) implements Entry {}

  record SaveFile(Attempt attempt, String name, String digest) implements Entry {}

  record Publish(
      Attempt attempt, RunReport.Published facts, byte[] carry, List<String> owners, long atMillis)
      implements Entry {}

  /** Fails a run whose number offices have seen before, and numbers later runs above that. */
  record SkipNumbers(long upTo, Fail failure) implements Entry {}

  record Fail(long run, String reason, long atMillis) implements Entry {}
}
