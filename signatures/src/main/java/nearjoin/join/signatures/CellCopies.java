package nearjoin.join.signatures;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.Parallel;
import nearjoin.join.signatures.leader.HeadedCell;
import nearjoin.join.signatures.messages.HeldFiles;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.join.signatures.owner.ManifestSummary;
import nearjoin.join.signatures.owner.OwnerService;
import nearjoin.join.signatures.runtime.SignatureContext;
import nearjoin.join.signatures.slices.Greeting;
import nearjoin.join.signatures.slices.SegmentName;
import nearjoin.join.signatures.slices.head.Catalog;
import nearjoin.join.signatures.slices.head.SegmentRepair;
import nearjoin.join.signatures.slices.hub.SliceService;
import nearjoin.join.signatures.standby.CopyService;

/** Under one rule, what the hubs hold of a head's cells, by their own answers. */
record CellCopies(SignatureContext node, OwnerService owner, SliceService slices) {
  /** Somebody is waiting for {@code status}. */
  private static final Duration PATIENCE = Duration.ofMillis(1_500);

  void serve() {
    node.transport()
        .serve(
            SignatureRoutes.HELD_FILES,
            (_, request) -> {
              ByteReader in = new ByteReader(request);
              return held(in.fixed(Long.BYTES), in.below(Long.SIZE)).encode();
            });
  }

  Optional<String> warning(HeadedCell cell) throws InterruptedException {
    Optional<ManifestSummary> own = owner.stored(cell.planDigest(), cell.cell());
    if (own.isEmpty()) {
      return Optional.of(
          "It has lost its files of cell %d, so the loss of a standby may cost a resend. Make a run."
              .formatted(cell.cell()));
    }
    List<SegmentName> segments = own.get().catalog().map(Catalog::names).orElse(List.of());
    Set<String> hubs = new HashSet<>(cell.standbys());
    if (!segments.isEmpty()) {
      hubs.addAll(cell.slicing().hubs());
      hubs.addAll(cell.slicing().leaving());
    }
    byte[] request = HeldFiles.request(cell.planDigest(), cell.cell());
    Map<String, HeldFiles> held =
        Parallel.askEachUntilQuiet(
                hubs,
                PATIENCE,
                hub -> HeldFiles.decode(node.call(hub, SignatureRoutes.HELD_FILES, request)))
            .answers();
    long single = segments.stream().filter(it -> copiesOf(it, held.values()) < 2).count();
    Optional<String> ofSegments =
        Optional.of("%d of its segments are on fewer than two hubs that answer.".formatted(single))
            .filter(_ -> single > 0);
    return whyNoStandbyHas(cell, own.get(), held)
        .map(why -> why + ofSegments.map(" "::concat).orElse(""))
        .or(() -> ofSegments)
        .map(why -> CopyService.warning(cell.cell(), why));
  }

  /** A cell's worker does this itself, but only a run starts one. */
  void repair(HeadedCell cell, Parallel.Single<Boolean> mayCopy) throws InterruptedException {
    Optional<Catalog> catalog =
        owner.isWorkingOn(cell.cell())
            ? Optional.empty()
            : owner.stored(cell.planDigest(), cell.cell()).flatMap(ManifestSummary::catalog);
    if (catalog.isPresent()) {
      Greeting greeting = new Greeting(cell.planDigest(), cell.cell(), cell.epoch());
      SegmentRepair.run(node, greeting, cell.slicing(), catalog.get(), mayCopy);
    }
  }

  private Optional<String> whyNoStandbyHas(
      HeadedCell cell, ManifestSummary own, Map<String, HeldFiles> held) {
    if (cell.standbys().isEmpty()) {
      return Optional.of(
          cell.slicing().hubs().size() > 1
              ? "It has no standby. The next run chooses one, if a hub of this site has room."
              : CopyService.ADD_A_HUB);
    }
    for (String standby : cell.standbys()) {
      HeldFiles files = held.get(standby);
      if (files != null
          && files.contentHash() != 0
          && !owner.copies().hasFallenBehind(cell.cell(), standby)
          && (files.contentHash() == own.contentHash()
              || owner.copies().isFollowed(cell.cell(), standby, files.ticket()))) {
        return Optional.empty();
      }
    }
    return Optional.of(
        cell.standbys().stream()
            .map(
                it ->
                    held.containsKey(it)
                        ? owner.copies().whyBehind(cell.cell(), it)
                        : it + " is away.")
            .collect(Collectors.joining(" ")));
  }

  private static long copiesOf(SegmentName segment, Collection<HeldFiles> hubs) {
    return hubs.stream()
        .filter(it -> Arrays.binarySearch(it.segments(), segment.number()) >= 0)
        .count();
  }

  private HeldFiles held(long planDigest, int cell) {
    return new HeldFiles(
        owner.stored(planDigest, cell).map(ManifestSummary::contentHash).orElse(0L),
        owner.copies().ticketOf(cell),
        slices.filesOf(planDigest, cell).numbers());
  }
}
