package nearjoin.cluster.verdicts;

import org.jspecify.annotations.Nullable;

/** What of a verdict clusters can be listed by. */
public record Mark(Verdict.@Nullable Finding finding, @Nullable String assignee) {}
