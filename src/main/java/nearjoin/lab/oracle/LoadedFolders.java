package nearjoin.lab.oracle;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import nearjoin.client.ingest.ChangeSink;
import nearjoin.client.ingest.FileOptions;
import nearjoin.client.ingest.OfficeFiles;
import nearjoin.client.ingest.RecordFolder;
import nearjoin.records.tokens.ValidRecord;

/** What an office holds once some folders have been loaded, one after another. */
public final class LoadedFolders implements Batch.Reader {
  private final List<OfficeFiles> files = new ArrayList<>();
  private final FileOptions options;

  private LoadedFolders(FileOptions options) {
    this.options = options;
  }

  public static List<Batch> batches(List<Path> folders, FileOptions options) throws IOException {
    Map<String, LoadedFolders> offices = new TreeMap<>();
    for (Path folder : folders) {
      RecordFolder.scan(folder)
          .offices()
          .forEach(
              (office, files) ->
                  offices
                      .computeIfAbsent(office, _ -> new LoadedFolders(options))
                      .files
                      .add(files));
    }
    return offices.entrySet().stream().map(e -> new Batch(e.getKey(), e.getValue())).toList();
  }

  /** Reads the files twice, so that only ids are held in memory. */
  @Override
  public void forEach(Consumer<ValidRecord> consumer) {
    Map<String, Long> lastWrites = new HashMap<>();
    replay((record, write) -> lastWrites.put(record.id(), write), lastWrites::remove);
    replay(
        (record, write) -> {
          if (lastWrites.getOrDefault(record.id(), -1L) == write) {
            consumer.accept(record);
          }
        },
        _ -> {});
  }

  private void replay(ObjLongConsumer<ValidRecord> onWrite, Consumer<String> onDelete) {
    var sink =
        new ChangeSink() {
          private long writes;

          @Override
          public void put(ValidRecord record) {
            onWrite.accept(record, writes++);
          }

          @Override
          public void delete(String id) {
            onDelete.accept(id);
          }
        };
    try {
      for (OfficeFiles day : files) {
        day.read(options, sink);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
  }
}
