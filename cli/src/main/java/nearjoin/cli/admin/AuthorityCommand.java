package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import nearjoin.cli.command.ClusterOptions;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.command.Subcommand;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.client.Connection;
import nearjoin.client.Target;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.OfficeName;
import nearjoin.net.pki.Authority;
import nearjoin.net.pki.Certificates;
import nearjoin.net.pki.KeyFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a cluster's certificate authority. */
@Command(
    name = "authority",
    description = "Make a cluster's authority; issue, renew and revoke offices' certificates.",
    subcommands = {
      AuthorityCommand.Init.class,
      AuthorityCommand.Issue.class,
      AuthorityCommand.Renew.class,
      AuthorityCommand.ListAll.class,
      AuthorityCommand.Revoke.class
    })
public final class AuthorityCommand {
  private AuthorityCommand() {}

  record Issued(String office, String serial, Instant expires) {
    static Issued of(X509Certificate certificate) {
      return new Issued(
          Certificates.office(certificate),
          Certificates.serial(certificate),
          certificate.getNotAfter().toInstant());
    }
  }

  /** The options that name the authority. */
  abstract static class OnAuthority extends Subcommand {
    @Parameters(index = "0", paramLabel = "AUTHORITY", description = "The authority's folder.")
    Path folder;

    @Mixin JsonOption json;

    List<Issued> issued() throws IOException {
      return Authority.open(folder).issued().stream().map(Issued::of).toList();
    }

    void print(Terminal terminal, String key, List<Issued> certificates) {
      Table table = new Table("OFFICE", "SERIAL", "EXPIRES");
      certificates.forEach(one -> table.row(one.office(), one.serial(), one.expires().toString()));
      json.print(terminal, Map.of(key, certificates), () -> table.print(terminal));
    }
  }

  /** The options of a command that signs. */
  abstract static class Signing extends OnAuthority {
    private static final int MAX_DAYS = 3650;

    @Option(
        names = "--days",
        paramLabel = "N",
        description = "How long they last. Default: ${DEFAULT-VALUE}.")
    int days = Authority.DEFAULT_DAYS;

    Duration life() {
      if (days < 1 || days > MAX_DAYS) {
        throw new NearjoinException(ErrorCode.BAD_INPUT, "--days is from 1 to " + MAX_DAYS + ".");
      }
      return Duration.ofDays(days);
    }
  }

  @Command(
      name = "init",
      description = "Make an authority. Whoever has its folder can make a node.",
      footer =
          """

        It has one root for nodes and one for HTTPS, which vouches only for --domain and the
        members' hosts. Both last 20 years, and cannot be changed in a running cluster.\
        """)
  static final class Init extends OnAuthority {
    @Option(
        names = "--domain",
        paramLabel = "DOMAIN",
        split = ",",
        description =
            "Where the offices' hosts will be, such as offices.example or 10.20.0.0/16. Without it, each new host needs a new copy of https-ca.pem at every client.")
    List<String> domains = List.of();

    @Override
    public void execute(Terminal terminal) {
      Authority authority = Authority.create(folder, domains);
      json.print(
          terminal,
          Map.of(
              "nodes_ca",
              authority.nodesRoot().toString(),
              "https_ca",
              authority.httpsRoot().toString()),
          () -> terminal.line("Made an authority in " + folder + "."));
    }
  }

  @Command(name = "issue", description = "Write an office's keys and certificates into a folder.")
  static final class Issue extends Signing {
    @Parameters(index = "1", paramLabel = "OFFICE", description = "The office's name.")
    String office;

    @Parameters(index = "2", paramLabel = "FOLDER", description = "Where the files go.")
    Path out;

    @Option(
        names = "--host",
        paramLabel = "HOST",
        split = ",",
        description = "The API's DNS names or IP addresses, for HTTPS.")
    List<String> hosts = List.of();

    @Override
    public void execute(Terminal terminal) throws IOException {
      if (Files.exists(KeyFiles.in(out, KeyFiles.NODE).key())) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            out + " already holds a key. To replace it: nearjoin authority renew");
      }
      Authority authority = Authority.open(folder);
      X509Certificate certificate = authority.issue(OfficeName.check(office), hosts, life(), out);
      for (Path root : List.of(authority.nodesRoot(), authority.httpsRoot())) {
        PrivateFiles.write(out.resolve(root.getFileName()), Files.readString(root));
      }
      print(terminal, "issued", List.of(Issued.of(certificate)));
    }
  }

  @Command(
      name = "renew",
      description =
          "Replace the keys and certificates in an office's folder. No restart is needed.")
  static final class Renew extends Signing {
    @Parameters(index = "1", paramLabel = "FOLDER", description = "What `issue` wrote.")
    Path officeFolder;

    @Override
    public void execute(Terminal terminal) {
      print(
          terminal,
          "issued",
          List.of(Issued.of(Authority.open(folder).renew(officeFolder, life()))));
    }
  }

  @Command(name = "list", description = "List every node certificate that was issued.")
  static final class ListAll extends OnAuthority {
    @Override
    public void execute(Terminal terminal) throws IOException {
      print(terminal, "issued", issued());
    }
  }

  @Command(
      name = "revoke",
      description = "Have the cluster refuse an office's certificates, for good.")
  static final class Revoke extends OnAuthority {
    @Parameters(index = "1", paramLabel = "OFFICE", description = "Whose certificates.")
    String office;

    @Option(
        names = "--serial",
        paramLabel = "SERIAL",
        description =
            "Only those with the key of this one. Default: all issued to the office so far.")
    @Nullable String serial;

    @Mixin ClusterOptions cluster;

    @Override
    public void execute(Terminal terminal) throws IOException, InterruptedException {
      Authority authority = Authority.open(folder);
      List<X509Certificate> chosen = chosen(authority);
      Set<String> notTold = new TreeSet<>();
      try (ClusterClient client = cluster.client()) {
        if (chosen.isEmpty() && (serial != null || !isMember(client))) {
          throw new NearjoinException(
              ErrorCode.NOT_FOUND,
              "No such certificate was issued. See: nearjoin authority list " + folder);
        }
        // A restored folder may not know all certificates, and any may be renewed meanwhile.
        ObjectNode rest = Json.object().put("office", office);
        if (serial == null) {
          rest.put("generation", authority.generation(OfficeName.check(office)));
          authority.noteGeneration(
              office, revoke(client.voters(), rest, notTold).path("generation").asInt());
        } else {
          revoke(
              client.voters(),
              rest.put("key_sha256", Certificates.keyHash(chosen.getFirst())),
              notTold);
        }
      }
      if (chosen.isEmpty()) {
        String line =
            "All certificates of %s are revoked. This folder lists none.".formatted(office);
        json.print(terminal, Map.of("revoked", List.of()), () -> terminal.line(line));
      } else {
        print(terminal, "revoked", chosen.stream().map(Issued::of).toList());
      }
      notTold.remove(office);
      if (!notTold.isEmpty()) {
        terminal.progress(
            "Not told yet: "
                + String.join(", ", notTold)
                + ". The leader keeps trying; see `nearjoin status`.");
      }
    }

    private boolean isMember(ClusterClient client) throws InterruptedException {
      return client.voters().get(Target.of("members")).findValuesAsText("office").contains(office);
    }

    /** Each answer names all the members that are still to be told. */
    private static JsonNode revoke(Connection voters, ObjectNode what, Set<String> notTold)
        throws InterruptedException {
      JsonNode answer = voters.send("POST", Target.of("revocations"), what);
      notTold.clear();
      answer.path("not_told").forEach(member -> notTold.add(member.asText()));
      return answer;
    }

    /** A renewed certificate has the key of the one before, so they go together. */
    private List<X509Certificate> chosen(Authority authority) throws IOException {
      List<X509Certificate> own =
          authority.issued().stream()
              .filter(one -> Certificates.office(one).equals(office))
              .toList();
      List<PublicKey> keys =
          own.stream()
              .filter(one -> serial == null || Certificates.serial(one).equalsIgnoreCase(serial))
              .map(X509Certificate::getPublicKey)
              .toList();
      return own.stream().filter(one -> keys.contains(one.getPublicKey())).toList();
    }
  }
}
