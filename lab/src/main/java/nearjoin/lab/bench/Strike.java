package nearjoin.lab.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import nearjoin.lab.bench.Faults.Role;
import nearjoin.lab.bench.Faults.StrikePlan;
import nearjoin.lab.bench.Faults.Way;

/** Takes some nodes away in mid-run, for a fixed time. */
final class Strike implements Disturbance {
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);

  private final Outages outages;
  private final StrikePlan plan;
  private final Random random;

  Strike(Outages outages, StrikePlan plan, long seed) {
    this.outages = outages;
    this.plan = plan;
    this.random = new Random(seed);
  }

  /** Asks for the status only while there is no owner yet, since that moves bytes. */
  @Override
  public String disturb(RunWatch run) throws IOException, InterruptedException {
    Roles roles = run.rolesAtStart();
    for (Duration wait = plan.after(); !run.endsWithin(wait); wait = LOOK_AGAIN) {
      roles = roles.with("owner").isEmpty() ? outages.cluster().roles() : roles;
      if (!roles.with("owner").isEmpty() && !roles.leader().isEmpty()) {
        return strike(run, targets(roles, run.busiestBefore()));
      }
    }
    return "No node was struck: the run ended first.";
  }

  private Map<Role, String> targets(Roles roles, String busiest) {
    List<String> owners = roles.with("owner");
    String other =
        owners.stream()
            .filter(o -> !o.equals(roles.leader()))
            .findFirst()
            .orElse(owners.getFirst());
    Map<Role, String> targets = new EnumMap<>(Role.class);
    targets.put(Role.LEADER, roles.leader());
    targets.put(
        Role.OWNER, owners.contains(busiest) && !busiest.equals(roles.leader()) ? busiest : other);
    roles.withNone().stream().findFirst().ifPresent(office -> targets.put(Role.OFFICE, office));
    targets.keySet().retainAll(plan.aimedAt());
    return targets;
  }

  private String strike(RunWatch run, Map<Role, String> targets)
      throws IOException, InterruptedException {
    Set<String> struck = new LinkedHashSet<>(targets.values());
    List<String> others = new ArrayList<>(outages.cluster().offices());
    int more = Math.max(0, (int) Math.round(plan.share() * others.size()) - struck.size());
    others.removeAll(struck);
    Collections.shuffle(others, random);
    struck.addAll(others.subList(0, more / 2));
    List<String> paused = others.subList(more / 2, more);
    String story =
        "After %d s, in phase '%s', struck %d nodes %s by %s and paused %d more."
            .formatted(
                Math.round(run.seconds()),
                run.phase(),
                struck.size(),
                targets,
                plan.way(),
                paused.size());
    outages.begin(struck, plan.way());
    outages.begin(paused, Way.PAUSE);
    Thread.sleep(plan.downtime());
    double back = run.seconds();
    outages.end(paused, Way.PAUSE);
    outages.end(struck, plan.way());
    return story + String.format(Locale.ROOT, " They came back after %.1f s.", back);
  }
}
