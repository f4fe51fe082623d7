package nearjoin.faults;

import java.nio.file.Path;

/** The parts of a node that can be lost. */
enum Part {
  /** The join's caches. */
  WORK,
  STORE,
  MIRROR,
  RUN_LOG,
  RESULTS,
  /** Everything but the mirror. */
  DATA_DISK;

  Path in(Path data, Path mirror) {
    return switch (this) {
      case WORK -> data.resolve("work");
      case STORE -> data.resolve("store");
      case MIRROR -> mirror;
      case RUN_LOG -> data.resolve("run-log");
      case RESULTS -> data.resolve("results");
      case DATA_DISK -> data;
    };
  }
}
