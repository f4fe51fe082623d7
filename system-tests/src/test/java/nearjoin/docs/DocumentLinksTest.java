package nearjoin.docs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.common.Sources;
import org.commonmark.ext.heading.anchor.HeadingAnchorExtension;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every link within the repository leads to a file that exists, and to a heading in it. */
class DocumentLinksTest {
  private static final Pattern MENTION =
      Pattern.compile("\\b(docs|journal)/[\\w/-]+\\.md(#[\\w-]+)?");
  private static final HtmlRenderer RENDERER =
      HtmlRenderer.builder().extensions(List.of(HeadingAnchorExtension.create())).build();

  @Test
  void everyLinkInMarkdownResolves() throws IOException {
    List<String> broken = new ArrayList<>();
    for (Path file : filesUnder("README.md", "CHANGELOG.md", "docs", "journal")) {
      if (file.toString().endsWith(".md")) {
        brokenLinks(file).forEach(link -> broken.add(file + ": " + link));
      }
    }
    assertThat(String.join("\n", broken)).isEmpty();
  }

  @Test
  void everyPageThatCodeNamesExists() throws IOException {
    List<String> broken = new ArrayList<>();
    List<Path> code = new ArrayList<>(filesUnder("scripts", "deploy"));
    code.addAll(Sources.under("src/main"));
    code.addAll(Sources.under("src/test/java"));
    for (Path file : code) {
      String text = Files.readString(file, ISO_8859_1);
      for (String page : MENTION.matcher(text).results().map(MatchResult::group).toList()) {
        if (!resolves(Path.of("README.md"), page)) {
          broken.add(file + ": " + page);
        }
      }
    }
    assertThat(String.join("\n", broken)).isEmpty();
  }

  @Test
  void theJournalsIndexListsEveryEntry() throws IOException {
    List<String> listed = links(Path.of("journal/README.md"));
    try (Stream<Path> files = Files.list(Path.of("journal"))) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .filteredOn(name -> name.endsWith(".md") && !listed.contains(name))
          .containsExactly("README.md");
    }
  }

  @Test
  void aMissingFileOrHeadingIsNoticed(@TempDir Path folder) throws IOException {
    Path page = folder.resolve("page.md");
    Files.writeString(
        page,
        """
        # A run's `end`
        [a](#a-runs-end) [b](page.md#a-runs-end) [c](https://example.org/x) `[d](code.md)`
        [e](#start) [f](page.md#start) [g](gone.md) ![h](gone.png)
        """);
    assertThat(brokenLinks(page)).containsExactly("#start", "page.md#start", "gone.md", "gone.png");
  }

  private static List<String> brokenLinks(Path page) throws IOException {
    List<String> broken = new ArrayList<>();
    for (String link : links(page)) {
      if (!resolves(page, link)) {
        broken.add(link);
      }
    }
    return broken;
  }

  private static boolean resolves(Path page, String link) throws IOException {
    URI uri = URI.create(link);
    if (uri.isAbsolute()) {
      return true;
    }
    Path target = uri.getPath().isEmpty() ? page : page.resolveSibling(uri.getPath());
    return Files.exists(target)
        && (uri.getFragment() == null || render(target).getElementById(uri.getFragment()) != null);
  }

  private static List<String> links(Path page) throws IOException {
    return render(page).select("a[href], img[src]").stream()
        .map(it -> it.attr(it.hasAttr("href") ? "href" : "src"))
        .toList();
  }

  private static Document render(Path page) throws IOException {
    return Jsoup.parse(RENDERER.render(Parser.builder().build().parse(Files.readString(page))));
  }

  private static List<Path> filesUnder(String... roots) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String root : roots) {
      try (Stream<Path> walk = Files.walk(Path.of(root))) {
        walk.filter(Files::isRegularFile).forEach(files::add);
      }
    }
    return files;
  }
}
