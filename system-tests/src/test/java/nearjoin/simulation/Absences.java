package nearjoin.simulation;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import nearjoin.faults.Folders;

/** Takes offices away for whole nights, at a chosen step of the join, and brings them back. */
final class Absences implements Steps {
  private static final List<String> JOIN_PHASES =
      List.of("(statements)", "(signatures)", "(crowds)", "(verify)", "(ids)", "(tokens)");

  /** Those of each of the three rules that a scenario can have. */
  private static final List<String> OFFICE_FILES =
      List.of(
          "work/signatures/office",
          "work/signatures/rule-1/office",
          "work/signatures/rule-2/office");

  /** How an office is away, and what has happened to it by its return. */
  enum Kind {
    CUT_OFF,
    DOWN,
    WORK_WIPED,
    WORK_ROLLED_BACK,
    /** Its cells alone, so that it is an old owner and a current office. */
    CELLS_ROLLED_BACK,
    /** All but its mirror. */
    DISK_ROLLED_BACK
  }

  private record Absence(Kind kind, int returnNight) {}

  private final SimulatedCluster cluster;
  private final Path copies;
  private final Consumer<String> diary;
  private final Map<String, Absence> absences = new TreeMap<>();

  private final Set<String> cutOff = new HashSet<>();
  private final Set<String> rolledBack = ConcurrentHashMap.newKeySet();

  /** For those that have yet to leave, how many of their steps of the join are left. */
  private final Map<String, Integer> stepsLeft = new TreeMap<>();

  Absences(SimulatedCluster cluster, Path copies, Consumer<String> diary) {
    this.cluster = cluster;
    this.copies = copies;
    this.diary = diary;
  }

  /** Keeps what the office would be rolled back to. */
  void copy(String office) {
    Folders.replace(copies.resolve(office), cluster.dataFolder(office));
  }

  synchronized void plan(String office, Kind kind, int afterSteps, int returnNight) {
    absences.put(office, new Absence(kind, returnNight));
    stepsLeft.put(office, afterSteps);
    if (afterSteps == 0) {
      leave(office, "before the run");
    }
  }

  @Override
  public synchronized void reached(String step, String actor, String peer) {
    if (JOIN_PHASES.stream().anyMatch(step::contains)) {
      for (String office : List.of(actor, peer)) {
        if (stepsLeft.containsKey(office) && stepsLeft.merge(office, -1, Integer::sum) == 0) {
          leave(office, "at %s from %s to %s".formatted(step, actor, peer));
        }
      }
    }
  }

  /** Sends off those whose step never came. */
  synchronized void leaveNow() {
    List.copyOf(stepsLeft.keySet()).forEach(office -> leave(office, "after the night"));
  }

  /** Also those that are about to leave. */
  synchronized Set<String> away() {
    return Set.copyOf(absences.keySet());
  }

  synchronized boolean takesWrites(String office) {
    return !absences.containsKey(office) || absences.get(office).kind() == Kind.CUT_OFF;
  }

  boolean wasRolledBack(String office) {
    return rolledBack.contains(office);
  }

  /** Returns the offices that came back. */
  List<String> bringBack(int night) {
    Map<String, Absence> due;
    synchronized (this) {
      due = new TreeMap<>(absences);
      due.values().removeIf(absence -> absence.returnNight() > night);
      absences.keySet().removeAll(due.keySet());
    }
    due.forEach((office, absence) -> bringBack(office, absence.kind()));
    return List.copyOf(due.keySet());
  }

  private void leave(String office, String occasion) {
    stepsLeft.remove(office);
    diary.accept("%s leaves %s: %s".formatted(office, occasion, absences.get(office)));
    if (absences.get(office).kind() == Kind.CUT_OFF) {
      cutOff.add(office);
      for (String other : others(office)) {
        cluster.cut(office, other);
        cluster.cut(other, office);
      }
    } else {
      cluster.crash(office);
    }
  }

  private void bringBack(String office, Kind kind) {
    diary.accept(office + " is back");
    if (kind == Kind.CUT_OFF) {
      reconnect(office);
    } else {
      cluster.awaitExit(office);
      harm(office, kind, cluster.dataFolder(office), copies.resolve(office));
      cluster.start(office);
    }
  }

  /** Not to an office that is cut off itself. */
  private synchronized void reconnect(String office) {
    cutOff.remove(office);
    for (String other : others(office)) {
      if (!cutOff.contains(other)) {
        cluster.mend(office, other);
        cluster.mend(other, office);
      }
    }
  }

  private void harm(String office, Kind kind, Path data, Path old) {
    switch (kind) {
      case CUT_OFF, DOWN -> {}
      case WORK_WIPED -> Folders.wipe(data.resolve("work"));
      case WORK_ROLLED_BACK -> Folders.replace(data.resolve("work"), old.resolve("work"));
      case CELLS_ROLLED_BACK -> {
        OFFICE_FILES.forEach(it -> Folders.replace(old.resolve(it), data.resolve(it)));
        Folders.replace(data.resolve("work"), old.resolve("work"));
      }
      case DISK_ROLLED_BACK -> Folders.replace(data, old);
    }
    if (kind != Kind.DOWN && kind != Kind.WORK_WIPED) {
      rolledBack.add(office);
    }
  }

  private List<String> others(String office) {
    return cluster.offices().stream().filter(other -> !other.equals(office)).toList();
  }
}
