package nearjoin.entities;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import nearjoin.results.ResultHeap;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;

/** Makes a run's table from the one before, with the same files on every voter. */
public final class EntityUpdate {
  private static final long MOST_BATCH_BYTES = 256 << 20;

  /** Three batches are under way at once, and each may grow to twice its size. */
  private static final int HEAP_PER_BATCH = 10;

  private final Recipe recipe;
  private final EntityTable before;
  private final Function<byte[], PagedFile> store;
  private final Map<String, PagedFile> files;
  private final SegmentList segments;
  private final List<EntitySegment> written = new ArrayList<>();
  private int issued;

  /** Takes the table that the recipe names, and what keeps a new file and opens it. */
  public EntityUpdate(Recipe recipe, EntityTable before, Function<byte[], PagedFile> store) {
    this.recipe = recipe;
    this.before = before;
    this.store = store;
    files = before.files();
    segments = new SegmentList(before);
  }

  public static long batchBytesOn(ResultHeap heap) {
    return Math.clamp(heap.spareBytes() / HEAP_PER_BATCH, 1 << 20, MOST_BATCH_BYTES);
  }

  /**
   * Whether a result that erasures have changed can stand for the one that a table was made for. It
   * cannot if it has lost a cluster with a verdict, since nothing else tells whom that had parted.
   */
  public static boolean hasTheJudgedClusters(EntityTable table, Result amended) {
    return amended.segments().all().stream()
            .filter(it -> !table.exclusions(it).isEmpty())
            .filter(it -> table.exclusions(it).clusters(it).stream().allMatch(it.live()::contains))
            .count()
        == table.exclusions().size();
  }

  /** Takes what the recipe names. Call it once. */
  public EntityTable apply(Optional<Result> base, Result result, Decision decision)
      throws InterruptedException {
    SequencedMap<List<String>, Exclusions> exclusions = new LinkedHashMap<>();
    for (LiveSegment segment : result.segments().all()) {
      exclusions.put(
          segment.identity(), before.exclusions(segment).toggled(decision.toggled(segment)));
    }
    exclusions.values().removeIf(Exclusions::isEmpty);
    Links links = before.links().with(decision.links());
    Sources sources =
        new Sources(
            result, it -> exclusions.getOrDefault(it.identity(), Exclusions.NONE), before, links);
    Dirty dirty = new Dirty(sources, recipe.batchBytes());
    Undecided undecided = decision.undecidedAfter(before);
    writeAll(
        sources,
        base.map(it -> dirty.since(it, decision)).orElseGet(dirty::all),
        undecided.tiesIn(before));
    // The new segments stay as they are tonight, since the feed keeps their files anyway.
    segments.compact(Math.max(1, written.size()), recipe.batchBytes(), this::save);
    written.forEach(segments::add);
    RunHistory.Run run =
        new RunHistory.Run(
            recipe.run(),
            recipe.issuer(),
            issued,
            written.stream().mapToInt(EntitySegment::changeCount).sum(),
            written.stream().map(it -> it.file().digest()).toList());
    EntityManifest manifest =
        new EntityManifest(
            recipe.result(),
            recipe.revision(),
            segments.items(),
            decision.links().isEmpty() ? before.manifest().links() : save(links.encode()).digest(),
            List.of(),
            before
                .manifest()
                .history()
                .with(run, recipe.feedFrom(), Boolean.TRUE.equals(recipe.departuresFirst())),
            undecided.records());
    return new EntityTable(store.apply(manifest.encode(segments.liveRows(), exclusions)), files);
  }

  /** One batch is gathered while the one before gets its ids, and the one before that is saved. */
  private void writeAll(Sources sources, Parts dirty, Function<Batch, List<int[]>> ties)
      throws InterruptedException {
    Batches batches = new Batches(sources, dirty, recipe.batchBytes());
    try (Stage saving = new Stage();
        Stage numbering = new Stage()) {
      while (!dirty.isEmpty()) {
        Batch batch = batches.next();
        numbering.begin(() -> write(batch, ties.apply(batch), saving));
      }
      numbering.finish();
      saving.finish();
    }
  }

  private void write(Batch batch, List<int[]> ties, Stage saving) throws InterruptedException {
    SegmentDraft draft =
        new Succession(batch, ties)
            .write(() -> Serial.number(recipe.run(), ++issued), segments::kill);
    if (!draft.isEmpty()) {
      saving.begin(() -> written.add(new EntitySegment(save(draft.encode()))));
    }
  }

  private PagedFile save(byte[] content) {
    PagedFile file = store.apply(content);
    files.put(file.digest(), file);
    return file;
  }
}
