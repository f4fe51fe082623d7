package nearjoin.lab.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.config.NodeConfig;

/** One node's process, found again through its pid file. */
record NodeProcess(FolderLayout layout, String office) {
  private static final int LOG_TAIL_BYTES = 1500;

  Path configFile() {
    return layout.nodeConfig(office).resolve(NodeConfig.FILE_NAME);
  }

  /**
   * A pid may have been reused, or copied here with the folder. So the process counts only if its
   * command names this node's configuration.
   */
  Optional<ProcessHandle> find() throws IOException {
    String pid;
    try {
      pid = Files.readString(pidFile()).strip();
    } catch (NoSuchFileException neverStarted) {
      return Optional.empty();
    }
    return pid.matches("[0-9]{1,10}")
        ? ProcessHandle.of(Long.parseLong(pid)).filter(this::isThisNode)
        : Optional.empty();
  }

  boolean isThisNode(ProcessHandle process) {
    return process.info().commandLine().orElse("").endsWith(" --config " + configFile());
  }

  /** The lock keeps two launchers from starting one node twice. */
  ProcessHandle findOrStart(List<String> javaOptions, boolean lean, boolean inNamespace)
      throws IOException {
    Files.createDirectories(layout.run());
    try (FileChannel file = FileChannel.open(layout.run().resolve("lock"), CREATE, WRITE);
        FileLock _ = file.lock()) {
      Optional<ProcessHandle> running = find();
      return running.isPresent() ? running.get() : start(javaOptions, lean, inNamespace);
    }
  }

  String logTail() throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(layout.log(office).toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(log.length(), LOG_TAIL_BYTES)];
      log.seek(log.length() - tail.length);
      log.readFully(tail);
      return new String(tail, UTF_8).strip();
    }
  }

  private ProcessHandle start(List<String> javaOptions, boolean lean, boolean inNamespace)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("nohup"));
    if (inNamespace) {
      command.addAll(List.of("nsenter", "--net=/run/netns/" + office));
    }
    command.add(Jvm.java());
    command.addAll(javaOptions);
    command.addAll(
        List.of(
            "nearjoin.cli.Main", "node", "--lean=" + lean, "--config", configFile().toString()));
    PrivateFiles.protectFolder(Objects.requireNonNull(layout.log(office).getParent()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(layout.run().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(layout.log(office).toFile()))
            .redirectErrorStream(true);
    // Out of the command, whose end could not be read back if it were long.
    builder.environment().put("CLASSPATH", Jvm.classPath());
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    Process process = builder.start();
    Files.writeString(pidFile(), process.pid() + "\n");
    return process.toHandle();
  }

  private Path pidFile() {
    return layout.run().resolve(office + ".pid");
  }
}
