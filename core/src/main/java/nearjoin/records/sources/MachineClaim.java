package nearjoin.records.sources;

import java.util.List;

/**
 * What {@code sync} tells an office of the machine that has a source's database.
 *
 * @param cards the addresses of its network cards
 * @param replaces the claim counts only if these are still the noted ones
 */
public record MachineClaim(List<String> cards, List<String> replaces) {}
