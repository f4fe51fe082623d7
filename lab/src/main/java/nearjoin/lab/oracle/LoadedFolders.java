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
import nearjoin.client.ingest.OfficeFiles;
import nearjoin.client.ingest.RecordFolder;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.records.rows.ChangeSink;
import nearjoin.records.tokens.ValidRecord;

/** What an office holds once some folders have been loaded, one after another. */
public final class LoadedFolders implements Batch.Reader {
  private final List<OfficeFiles> files = new ArrayList<>();
  private final FileOptions options;

  private LoadedFolders(FileOptions options) {
    this.options = options;
  }

  public static List<Batch> batches(List<Path> folders, FileOptions options) throws IOException {
    List<RecordFolder> scanned = new ArrayList<>();
    for (Path folder : folders) {
      scanned.add(RecordFolder.scan(folder));
    }
    return batchesOf(scanned, options);
  }

  public static List<Batch> batchesOf(List<RecordFolder> folders, FileOptions options) {
    Map<String, LoadedFolders> offices = new TreeMap<>();
    for (RecordFolder folder : folders) {
      folder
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
    replay(
        files, options, (record, write) -> lastWrites.put(record.id(), write), lastWrites::remove);
    replay(
        files,
        options,
        (record, write) -> {
          if (lastWrites.getOrDefault(record.id(), -1L) == write) {
            consumer.accept(record);
          }
        },
        _ -> {});
  }

  /** Reads the files in order. Each record comes with the number of its write. */
  public static void replay(
      List<OfficeFiles> files,
      FileOptions options,
      ObjLongConsumer<ValidRecord> onWrite,
      Consumer<String> onDelete) {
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
