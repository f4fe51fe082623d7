package nearjoin.lab.bench;

import java.io.IOException;

/** Something that is done to the nodes during a run, and undone before it returns. */
interface Disturbance {
  /** Called before the run is asked for. */
  default void prepare(Roles roles) throws IOException, InterruptedException {}

  /** Runs on a thread of its own, and returns a sentence that says what it did. */
  String disturb(RunWatch run) throws IOException, InterruptedException;
}
