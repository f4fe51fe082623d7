package nearjoin.faults;

import java.util.Random;

/** What can happen to a node. */
public enum Fault {
  CRASH,
  PAUSE,
  /** Cut off from all others, both ways. */
  ISOLATE,
  /** It hears nobody, but is heard. */
  DEAFEN,
  /** It hears everybody, but is not heard. */
  MUTE,
  /** The offices fall into two random sides. */
  SPLIT,
  CRASH_ALL,
  FULL_DISK,
  /** Every disk is full, and each node is then killed before there is room again. */
  FULL_DISKS_AND_CRASH,
  /** It can open no more files. */
  NO_DESCRIPTORS,
  /** Its clock is a year off, either way. That may fail a run, by its deadline. */
  WRONG_CLOCK,
  /** A voter is given the run log of another cluster with the same voters and authority. */
  FOREIGN_LOG,
  /** This and the next three crash it, and harm a part of it while it is down. */
  WIPE,
  ROLL_BACK,
  DAMAGE,
  /** It gets another office's working files. */
  FOREIGN_WORK,
  /** Bits flip in its working files while it runs. */
  BIT_ROT,
  /** An old copy of its disks is started at another address, while it runs. */
  CLONE;

  public static Fault draw(Random random) {
    return values()[random.nextInt(values().length)];
  }
}
