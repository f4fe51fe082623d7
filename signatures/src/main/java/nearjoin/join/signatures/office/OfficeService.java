package nearjoin.join.signatures.office;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.AmendedRequest;
import nearjoin.join.signatures.messages.BatchPage;
import nearjoin.join.signatures.messages.BatchRequest;
import nearjoin.join.signatures.messages.CapacityReport;
import nearjoin.join.signatures.messages.HoldersRequest;
import nearjoin.join.signatures.messages.IdRequest;
import nearjoin.join.signatures.messages.MemberRequest;
import nearjoin.join.signatures.messages.PrepareRequest;
import nearjoin.join.signatures.messages.Questions;
import nearjoin.join.signatures.messages.RisenWord;
import nearjoin.join.signatures.messages.RisenWordsRequest;
import nearjoin.join.signatures.messages.SampleRequest;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.messages.SuccessorRequest;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.plan.OwnerCapacity;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Sampler;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.PlanCache;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Snapshot;

/** An office's answers to the leader and the owners. */
public final class OfficeService {
  private static final int NO_CELL = -1;

  private final SignatureContext node;
  private final PlanCache plans;
  private final ComputePool cores;
  private final ManifestFolder files;
  private final GuardedState state;
  private final GrowingChains growing = new GrowingChains();
  private final Consumer<PrepareRequest> onPrepare;

  /**
   * @param onPrepare hears of each request, which says what cells this node owns
   */
  public OfficeService(
      SignatureContext node,
      PlanCache plans,
      ComputePool cores,
      Consumer<PrepareRequest> onPrepare) {
    this.node = node;
    this.plans = plans;
    this.cores = cores;
    files = new ManifestFolder(node, node.folder().resolve("office"));
    state = new GuardedState(files);
    this.onPrepare = onPrepare;
  }

  public void serve() {
    Transport peers = node.transport();
    peers.serve(SignatureRoutes.CAPACITY, (_, _) -> capacity().encode());
    peers.serve(SignatureRoutes.SAMPLE, (_, message) -> sample(SampleRequest.decode(message)));
    peers.serve(
        SignatureRoutes.PREPARE,
        (leader, message) -> growing.during(() -> prepare(AmendedRequest.decode(message), leader)));
    peers.serve(
        SignatureRoutes.RISEN_WORDS,
        (_, message) -> RisenWord.encode(risenWords(RisenWordsRequest.decode(message))));
    peers.serve(
        SignatureRoutes.HOLDERS,
        (_, message) -> HoldersRequest.encodeAnswer(holders(HoldersRequest.decode(message))));
    peers.serve(
        SignatureRoutes.BATCHES, (_, message) -> batches(BatchRequest.decode(message)).encode());
    peers.serve(
        SignatureRoutes.EARLY_BATCHES, (_, message) -> earlyBatches(BatchRequest.decode(message)));
    for (Route route : List.of(SignatureRoutes.QUESTIONS, SignatureRoutes.CROWDS)) {
      peers.serve(route, (_, message) -> answer(Questions.decode(message)));
    }
    peers.serve(SignatureRoutes.IDS, (_, message) -> ids(IdRequest.decode(message)));
    peers.serve(SignatureRoutes.MEMBERS, (_, message) -> members(MemberRequest.decode(message)));
    peers.serve(
        SignatureRoutes.SUCCESSORS, (_, message) -> successors(SuccessorRequest.decode(message)));
  }

  public SignedRecords signedRecords() {
    return new SignedRecords(files, state);
  }

  /** Ends the lineage, so that the next run has all of this office's signatures made again. */
  public void forget() throws IOException, InterruptedException {
    state.clear();
    growing.clear();
    node.disk().createFolder(files.path());
    node.disk().syncFolder(files.path());
  }

  private CapacityReport capacity() throws IOException {
    node.disk().createFolder(node.folder());
    Runtime jvm = Runtime.getRuntime();
    return new CapacityReport(
        new OwnerCapacity(
            node.transport().self(),
            node.linkBitsPerSecond(),
            jvm.availableProcessors(),
            jvm.maxMemory(),
            node.disk().freeBytes(node.folder())));
  }

  private byte[] sample(SampleRequest request) throws InterruptedException {
    Snapshot records = node.snapshots().at(request.cutoff());
    return cores.compute(
        () -> Sampler.answer(records, request.cutoff(), request.settings(), request.question()));
  }

  private byte[] prepare(AmendedRequest amended, String leader) throws InterruptedException {
    PrepareRequest request = amended.request();
    onPrepare.accept(request);
    Optional<MovedWords> earlier = state.order(amended.earlierOrder());
    if (earlier.isEmpty()) {
      return new byte[0];
    }
    Plan plan =
        plans.get(request.planDigest(), request.planSource(), leader).through(request.map());
    Preparation work =
        new Preparation(node, files, plan, request, amended.orders(earlier.get()), growing);
    return node.rules().prepareInTurn(() -> state.prepare(work, cores)).encode();
  }

  private List<RisenWord> risenWords(RisenWordsRequest request) throws InterruptedException {
    Snapshot records = node.snapshots().at(request.cutoff());
    Plan plan =
        plans
            .held(request.planDigest())
            .orElseThrow(GuardedState::notPrepared)
            .through(request.map());
    return state.readUnder(
        request.planDigest(),
        now ->
            cores.compute(
                () ->
                    RisenWords.of(
                        records, request, plan, now.orders().at(Long.MAX_VALUE), indexOf(now))));
  }

  private List<Long> holders(HoldersRequest request) throws InterruptedException {
    return state.readUnder(
        request.planDigest(),
        now ->
            cores.compute(
                () ->
                    Arrays.stream(indexOf(now).estimateFurtherHolders(request.words()))
                        .boxed()
                        .toList()));
  }

  private WordIndex indexOf(OfficeState now) {
    WordIndex.Saved saved = Optional.ofNullable(now.index()).orElseThrow(GuardedState::notPrepared);
    return new WordIndex(node.disk(), files.path(), saved);
  }

  private BatchPage batches(BatchRequest request) throws InterruptedException {
    return state.read(
        request.cell(),
        plans,
        now -> {
          if (request.baseRun().orElse(Long.MAX_VALUE) < now.state().lineage().baseRun()) {
            throw new NearjoinException(ErrorCode.NOT_READY, "It has heard of a later run.");
          }
          Chain chain = chainWith(request.to(), request.cell(), now);
          return chain
              .page(request.from(), chain.indexOf(request.to()), request.oneBatch(), files)
              .orElseThrow(
                  () ->
                      new NearjoinException(
                          ErrorCode.DAMAGED, "The owner has lost earlier batches."));
        });
  }

  private byte[] earlyBatches(BatchRequest request) throws InterruptedException {
    return growing
        .awaitBeyond(request.cell(), request.from())
        .flatMap(chain -> chain.page(request.from(), chain.links().size(), false, files))
        .map(BatchPage::encode)
        .orElse(new byte[0]);
  }

  private byte[] answer(Questions asked) throws InterruptedException {
    return state.read(
        asked.cell(),
        plans,
        now -> {
          Chain chain = chainWith(asked.head(), asked.cell(), now);
          if (chain.indexOf(asked.head())
              < chain.indexOf(chain.headAt(now.state().lineage().baseRun()))) {
            // The names of the places that have died since are gone.
            throw GuardedState.notPrepared();
          }
          Places places = chain.places();
          return cores.compute(
              () ->
                  new Answering(
                          now.plan(), now.state().orders(), asked, at -> places.namesAt(at, files))
                      .answers(versions(now))
                      .encode(asked));
        });
  }

  private byte[] ids(IdRequest request) throws InterruptedException {
    return name(request, records -> records.ids(request).encode());
  }

  private byte[] members(MemberRequest request) throws InterruptedException {
    return name(request.versions(), records -> records.members(request).encode());
  }

  private byte[] name(IdRequest request, Function<NamedRecords, byte[]> answer)
      throws InterruptedException {
    return state.read(
        NO_CELL,
        plans,
        now -> {
          if (now.state().lineage().entries().stream()
              .noneMatch(it -> it.hash() == request.cutHash())) {
            throw GuardedState.notPrepared();
          }
          return cores.compute(
              () -> answer.apply(new NamedRecords(versions(now), now.plan().settings())));
        });
  }

  private byte[] successors(SuccessorRequest request) throws InterruptedException {
    return state.read(
        NO_CELL,
        plans,
        now -> {
          Lineage.Entry first = now.state().lineage().entries().getFirst();
          if (first.hash() != request.cutHash()) {
            throw GuardedState.notPrepared();
          }
          Rewrites rewrites = new Rewrites(node.snapshots(), now.plan().settings(), files);
          return SuccessorRequest.encodeAnswer(
              cores.compute(() -> rewrites.successors(request, first.cut().position())));
        });
  }

  private VersionReader versions(GuardedState.Prepared now) {
    return new VersionReader(node.snapshots(), now.state().lineage(), files);
  }

  private static Chain chainWith(long hash, int cell, GuardedState.Prepared now) {
    Chain chain = now.state().chains().get(cell);
    if (chain == null || chain.indexOf(hash) < 0) {
      throw GuardedState.notPrepared();
    }
    return chain;
  }
}
