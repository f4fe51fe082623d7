package nearjoin.join.signatures.leader;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.cluster.resultstore.MemoryLog;
import nearjoin.common.disk.Disk;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Identity;
import nearjoin.net.pki.KeyFiles;
import nearjoin.net.transport.Address;
import nearjoin.net.transport.Peers;
import nearjoin.net.transport.Shaper;
import nearjoin.net.transport.TlsTransport;
import nearjoin.net.transport.Traffic;

/**
 * One of the three voters of {@code scripts/bench-publish}. The first takes the findings of {@link
 * FirstRunBenchmark} to a result that the others hold too, over TLS but without Raft. The arguments
 * are a shared folder, the voter's number, the number of sites, the pairs, a seed, and the kind of
 * ids. With the folder alone, it makes the keys.
 */
final class PublishBenchmark {
  private static final List<String> VOTERS = List.of(LoneVoter.NAME, "voter-1", "voter-2");

  /** The registry has 1.44 TB for 30 million pairs. */
  private static final long DATA_BYTES_PER_PAIR = 48_000;

  private PublishBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    if (arguments.length == 1) {
      Authority authority = Authority.create(folder.resolve("authority"));
      VOTERS.forEach(it -> authority.issue(it, List.of(), Duration.ofDays(1), folder.resolve(it)));
      return;
    }
    String name = VOTERS.get(Integer.parseInt(arguments[1]));
    MemoryLog log = LoneVoter.among(VOTERS, Integer.parseInt(arguments[2]));
    log.append(new Entry.RequestRun("first", 0, Long.MAX_VALUE));
    try (TlsTransport transport = connect(folder, name)) {
      LoneVoter voter = new LoneVoter(transport, log, Disk.REAL, folder.resolve(name));
      if (!name.equals(LoneVoter.NAME)) {
        Thread.sleep(Duration.ofHours(1));
        return;
      }
      int pairs = Integer.parseInt(arguments[3]);
      long seed = Long.parseLong(arguments[4]);
      LongFunction<String> ids =
          arguments[5].equals("uuids") ? FirstRunBenchmark::uuid : hash -> "deed-" + (hash >>> 38);
      voter.dataBytes = DATA_BYTES_PER_PAIR * pairs / VOTERS.size();
      FirstRunBenchmark.time(
          "published on the voters",
          () ->
              voter.publish(
                  FirstRunBenchmark.delta(folder, FirstRunBenchmark.OFFICES, pairs, seed, ids)));
      String digest = voter.latest().result().digest();
      System.out.println(
          VOTERS.stream().filter(it -> Files.exists(folder.resolve(it, "results", digest))).count()
              + " voters have "
              + voter.latest().result().summary().pairs()
              + " pairs under the digest "
              + digest.substring(0, 12));
    }
  }

  /** Each voter leaves its port in its folder, and waits for those of the others. */
  private static TlsTransport connect(Path folder, String name)
      throws IOException, InterruptedException {
    Identity identity = Identity.read(KeyFiles.in(folder.resolve(name), KeyFiles.NODE));
    Peers peers = new Peers();
    TlsTransport transport =
        TlsTransport.open(
            new TlsTransport.Options(
                () -> identity,
                Authority.open(folder.resolve("authority")).nodesRoot(),
                new Address("127.0.0.1", 0),
                new Shaper(null, null)),
            peers,
            new Traffic());
    Files.writeString(folder.resolve(name, "address"), "127.0.0.1:" + transport.port());
    for (String voter : VOTERS) {
      Path address = folder.resolve(voter, "address");
      while (address.toFile().length() == 0) {
        Thread.sleep(20);
      }
      peers.put(voter, Address.parse(Files.readString(address)));
    }
    return transport;
  }
}
