package nearjoin.suggest;

import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import nearjoin.audit.Scope;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.json.Json;
import nearjoin.join.shared.Packing;
import nearjoin.net.transport.Route;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.RoleReader;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Snapshots;
import nearjoin.records.store.Version;
import nearjoin.suggest.columns.OfficeProfile;
import nearjoin.suggest.columns.Profiler;
import nearjoin.suggest.pairs.PairScan;
import nearjoin.suggest.pairs.SampledPair;
import nearjoin.suggest.pairs.Sketch;

/** An office's part in a suggestion. Each answer takes one thread, and keeps nothing. */
record OfficeAnswers(Snapshots store) {
  /** The request is empty, and the answer is the JSON of an {@link OfficeProfile}. */
  static final Route PROFILE = new Route(150, Suggestions.PHASE);

  byte[] profile(Position now) {
    var profiler = new Profiler(now);
    store.at(now).scanAfter(0, _ -> true, record -> profiler.add(record.fields()));
    return Packing.pack(true, new ByteWriter().bytes(Json.bytes(profiler.finish())));
  }

  static OfficeProfile decodeProfile(byte[] message) {
    try {
      return Json.MAPPER.readValue(Packing.unpack(true, message).bytes(), OfficeProfile.class);
    } catch (IOException e) {
      throw ByteReader.malformed("no profile of columns");
    }
  }

  byte[] sketches(SketchRequest request) {
    Snapshot records = store.at(request.scope().position());
    Function<Version, Sketch> sketcher = sketcher(request.scope());
    Map<String, Sketch> byId = new LinkedHashMap<>();
    Consumer<Version> add = record -> byId.put(record.id(), sketcher.apply(record));
    if (request.places().length > 0) {
      long[] next = {0};
      records.scanAfter(0, _ -> Arrays.binarySearch(request.places(), next[0]++) >= 0, add);
    }
    records.getAll(request.ids(), add);
    return SketchRequest.encodeAnswer(byId);
  }

  byte[] pairs(PairRequest request) {
    Scope scope = request.scope();
    Function<Version, Sketch> sketcher = sketcher(scope);
    var scan =
        new PairScan(
            request.probes(),
            request.ownProbes(),
            request.keys(),
            rolesOf(scope),
            request.room(),
            scope.seed());
    store
        .at(scope.position())
        .scanAfter(0, _ -> true, record -> scan.add(record.id(), sketcher.apply(record)));
    return SampledPair.encode(scan.finish());
  }

  private static Function<Version, Sketch> sketcher(Scope scope) {
    RoleReader reader = scope.settings().roleReader();
    List<ColumnRole> roles = rolesOf(scope);
    return record -> Sketch.of(record.fields(), reader, roles);
  }

  private static List<ColumnRole> rolesOf(Scope scope) {
    return scope.settings().fields().stream().map(ColumnRole::parse).toList();
  }
}
