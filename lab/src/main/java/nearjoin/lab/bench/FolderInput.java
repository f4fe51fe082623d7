package nearjoin.lab.bench;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Stream;
import nearjoin.client.ClusterClient;
import nearjoin.client.ingest.Loader;
import nearjoin.client.ingest.OfficeFiles;
import nearjoin.client.ingest.OfficeLoad;
import nearjoin.client.ingest.RecordFolder;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.LoadedFolders;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** Folders such as {@code load} reads, one for each day. The first names the offices. */
public final class FolderInput implements BenchInput {
  private final List<Path> paths;
  private final FileOptions options;
  private final List<RecordFolder> folders = new ArrayList<>();

  public FolderInput(List<Path> paths, FileOptions options) throws IOException {
    this.paths = paths;
    this.options = options;
    for (Path path : paths) {
      folders.add(RecordFolder.scan(path));
    }
  }

  @Override
  public String description() {
    return paths.getFirst() + ", " + offices().size() + " offices";
  }

  @Override
  public @Nullable WorkloadSpec spec() {
    return null;
  }

  @Override
  public List<String> offices() {
    return List.copyOf(folders.getFirst().offices().keySet());
  }

  @Override
  public int lastDay() {
    return paths.size() - 1;
  }

  @Override
  public String officesOption() {
    return "--offices-from=" + paths.getFirst();
  }

  @Override
  public void load(int day, ClusterClient client, Consumer<String> progress)
      throws InterruptedException {
    for (OfficeLoad load : new Loader(client, options, Loader.Mode.FORCED).load(folders.get(day))) {
      if (load.error() != null) {
        throw new NearjoinException(load.error(), String.join("\n", load.messages()));
      }
    }
  }

  @Override
  public List<Batch> live(int day) {
    return LoadedFolders.batchesOf(folders.subList(0, day + 1), options);
  }

  @Override
  public long writeCount(int office, int day) {
    long[] count = {0};
    read(office, day, _ -> count[0]++, _ -> {});
    return count[0];
  }

  @Override
  public Stream<String> writtenValues(int office, int day) {
    Stream.Builder<String> lines = Stream.builder();
    read(office, day, record -> lines.add(valuesOf(record)), _ -> {});
    return lines.build();
  }

  @Override
  public Stream<String> deletedIds(int office, int day) {
    Stream.Builder<String> ids = Stream.builder();
    read(office, day, _ -> {}, ids);
    return ids.build();
  }

  private void read(int office, int day, Consumer<ValidRecord> onWrite, Consumer<String> onDelete) {
    OfficeFiles files = folders.get(day).offices().get(offices().get(office));
    if (files != null) {
      LoadedFolders.replay(
          List.of(files), options, (record, _) -> onWrite.accept(record), onDelete);
    }
  }

  private static String valuesOf(ValidRecord record) {
    var line = new StringJoiner("\t");
    try (JsonParser parser = Json.MAPPER.createParser(record.fields())) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isScalarValue()) {
          line.add(token == JsonToken.VALUE_NULL ? "" : parser.getText());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return line.toString();
  }
}
