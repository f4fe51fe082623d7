package nearjoin.cluster.log;

/**
 * One leader's go at a run. Beginning another fences it: its later entries are refused.
 *
 * @param token drawn at random by the leader
 */
public record Attempt(long run, String leader, long token) {}
