package nearjoin.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * What a node's machine is good for. How much it must hold depends on all offices' records, which
 * no configuration tells, so this sets it beside the largest sizes that have been measured.
 */
public record MachineSize(long heapBytes, int cores, long freeDiskBytes) {
  private static final double GIGABYTE = 1 << 30;

  /** Half of a machine of 2 GB, less what its system keeps. */
  private static final double LEAST_HEAP_BYTES = 0.85 * GIGABYTE;

  /** A pair that shares no record takes half of this. The rest is for the segment being built. */
  public static final long HEAP_BYTES_FOR_A_PAIR = 64;

  /** The launcher gives this JVM the heap that it gives a node. */
  static MachineSize here(Path data) throws IOException {
    Runtime jvm = Runtime.getRuntime();
    return new MachineSize(
        jvm.maxMemory(), jvm.availableProcessors(), Files.getFileStore(data).getUsableSpace());
  }

  /** For a first run that finds so many pairs, if a voter needs more for it than any office has. */
  public static Optional<String> heapAdvice(long pairs) {
    long needed = pairs * HEAP_BYTES_FOR_A_PAIR;
    return needed <= GIGABYTE
        ? Optional.empty()
        : Optional.of(
            "Give each voter %s of heap for the first run, or it fails. Pairs in large clusters need far less. `nearjoin config check` shows a node's heap."
                .formatted(gigabytes(needed)));
  }

  Optional<String> warning() {
    return heapBytes >= LEAST_HEAP_BYTES
        ? Optional.empty()
        : Optional.of(
            "The heap is %s, and an office should have 1 GB. Give the machine 2 GB of memory, or set -Xmx in NEARJOIN_JAVA_OPTS."
                .formatted(gigabytes(heapBytes)));
  }

  List<String> notes(boolean voter, boolean ownerFit) {
    List<String> notes = new ArrayList<>();
    notes.add(
        "The node gets %s of heap and %d cores, and its disk has %s free."
            .formatted(gigabytes(heapBytes), cores, gigabytes(freeDiskBytes)));
    if (voter) {
      notes.add(
          "As a voter, it can publish a first run of about %d million pairs outside blocks. 30 million need 2 GB of heap."
              .formatted(Math.round(heapBytes / 1e6 / HEAP_BYTES_FOR_A_PAIR)));
    }
    if (ownerFit) {
      notes.add(
          "As an owner, it joins faster with more heap. A cell of 68 million signatures had 20 GB and 8 cores, and used 2 GB of disk.");
    }
    return notes;
  }

  private static String gigabytes(long bytes) {
    return String.format(Locale.ROOT, "%.1f GB", bytes / GIGABYTE);
  }
}
