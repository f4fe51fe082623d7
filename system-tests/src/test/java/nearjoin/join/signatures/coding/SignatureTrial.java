package nearjoin.join.signatures.coding;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.common.codec.CountedKeys;
import nearjoin.join.signatures.cell.JoinOutput;
import nearjoin.join.signatures.cell.SignatureTable;
import nearjoin.join.signatures.cell.Tables;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Registry;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.join.signatures.verify.Homes;
import nearjoin.join.signatures.verify.PairVerifier;
import nearjoin.records.tokens.TokenSet;
import nearjoin.records.tokens.Tokeniser;

/**
 * Takes records through every step in one process, with the real signer, codes and table, and
 * counts what would travel. All records go to one cell.
 */
final class SignatureTrial {
  private static final int BATCH = 250_000;

  /** What one step cost. */
  record Step(
      long signatures,
      long bytes,
      long candidates,
      long matches,
      long verifyBytes,
      long joinNanos) {}

  private record Part(long[] ids, SignatureList signatures, int bytes) {}

  private record Place(List<byte[]> records, int index) {}

  private final Plan plan;
  private final List<SignatureTable> tables = new ArrayList<>();
  private final Map<Integer, List<Place>> placesByOffice = new ConcurrentHashMap<>();
  private final ThreadLocal<Tokeniser> tokeniser;

  SignatureTrial(Plan plan, Path folder) throws IOException {
    this.plan = plan;
    tokeniser = ThreadLocal.withInitial(() -> new Tokeniser(plan.settings()));
    for (int step = 0; step < plan.steps(); step++) {
      Path own = Files.createDirectories(folder.resolve("step-" + step));
      tables.add(
          Tables.open(
              own,
              plan.settings().threshold(),
              new byte[0],
              Tuning.usual(plan.order().localRanks())));
    }
  }

  /** Adds the registry's records to those of earlier runs. */
  List<Step> run(Registry registry) throws InterruptedException {
    List<List<byte[]>> offices = List.copyOf(registry.offices().values());
    List<Part> parts =
        IntStream.range(0, offices.size())
            .parallel()
            .boxed()
            .flatMap(office -> batches(office, offices.get(office)).stream())
            .toList();
    List<Step> steps = new ArrayList<>();
    for (int step = 0; step < plan.steps(); step++) {
      SignatureTable table = tables.get(step);
      parts.forEach(part -> table.add(part.ids(), part.signatures()));
      long start = cpuNanos();
      JoinOutput found = Tables.joinNew(table, plan.crowdLimit(step, table.newCount()));
      long nanos = cpuNanos() - start;
      long[] pairs = found.pairs();
      AtomicInteger matches = new AtomicInteger();
      long verified = verify(pairs, step, matches);
      long signatures = parts.stream().mapToLong(part -> part.ids().length).sum();
      long bytes = parts.stream().mapToLong(Part::bytes).sum();
      steps.add(new Step(signatures, bytes, pairs.length / 2, matches.get(), verified, nanos));
      parts = step + 1 < plan.steps() ? refinements(step + 1, found.newlyCrowded()) : List.of();
    }
    return steps;
  }

  private List<Part> batches(int office, List<byte[]> records) {
    List<Place> places = placesByOffice.computeIfAbsent(office, _ -> new ArrayList<>());
    List<Part> parts = new ArrayList<>();
    Signer signer = plan.signer();
    for (int from = 0; from < records.size(); from += BATCH) {
      SignatureList list = new SignatureList();
      IntArrayList signed = new IntArrayList();
      for (int index = from; index < Math.min(records.size(), from + BATCH); index++) {
        TokenSet tokens = tokeniser.get().tokenise(records.get(index));
        if (tokens.size() > 0) {
          signer.sign(tokens, 0, list);
          signed.add(index);
        }
      }
      BatchCode.Encoded batch = BatchCode.encode(plan, list);
      long first = SignatureId.of(office, places.size());
      Arrays.stream(batch.order()).forEach(i -> places.add(new Place(records, signed.get(i))));
      long[] ids = LongStream.range(first, first + list.count()).toArray();
      parts.add(new Part(ids, BatchCode.decode(plan, batch.bytes()), batch.bytes().length));
    }
    return parts;
  }

  private List<Part> refinements(int step, long[] crowded) {
    return Arrays.stream(crowded)
        .boxed()
        .collect(Collectors.groupingBy(SignatureId::office))
        .values()
        .parallelStream()
        .map(ids -> refinement(step, ids.stream().mapToLong(Long::longValue).toArray()))
        .toList();
  }

  /** The bytes include the question, which lists the places. */
  private Part refinement(int step, long[] ids) {
    SignatureList known = new SignatureList();
    SignatureList finer = new SignatureList();
    Signer signer = plan.signer();
    CountedKeys.Writer question = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
    for (long id : ids) {
      TokenSet tokens = tokens(id);
      signer.sign(tokens, step - 1, known);
      signer.sign(tokens, step, finer);
      question.add((int) SignatureId.place(id), 1);
    }
    byte[] bytes = RefinementCode.encode(plan, step, known, finer);
    SignatureList decoded = RefinementCode.decode(plan, step, known, bytes);
    return new Part(ids, decoded, question.finish().length + bytes.length);
  }

  private long verify(long[] pairs, int step, AtomicInteger matches) {
    PairVerifier verifier =
        new PairVerifier(plan.settings().threshold(), _ -> matches.incrementAndGet());
    for (int i = 0; i < pairs.length; i += 2) {
      verifier.add(
          pairs[i],
          pairs[i + 1],
          tables.get(step).get(Arrays.copyOfRange(pairs, i, i + 2)),
          step,
          1);
    }
    Homes homes = new Homes(plan, this::tokens);
    while (verifier.undecided() > 0) {
      placesByOffice.keySet().forEach(office -> homes.ask(verifier, office, _ -> false));
    }
    return homes.bytes();
  }

  private TokenSet tokens(long id) {
    Place place = placesByOffice.get(SignatureId.office(id)).get((int) SignatureId.place(id));
    return tokeniser.get().tokenise(place.records().get(place.index()));
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
