package nearjoin.server.review;

import nearjoin.server.node.TestCluster;
import org.openqa.selenium.JavascriptExecutor;

/** Delays a page's answers until the test lets them through, so that no test rests on a clock. */
final class SlowLink {
  private final JavascriptExecutor page;

  SlowLink(JavascriptExecutor page) {
    this.page = page;
    page.executeScript(
        """
        const real = window.link?.real ?? fetch.bind(window);
        const link = (window.link = { real, pattern: null, writes: 0 });
        window.fetch = async (url, options) => {
          link.writes += options.method === "GET" ? 0 : 1;
          if (!link.pattern?.test(`${options.method} ${url}`)) {
            return real(url, options);
          }
          const { gate } = link;
          const answer = gate.delivers ? await real(url, options) : undefined;
          gate.reached = true;
          await gate.promise;
          return answer ?? real(url, options);
        };
        """);
  }

  /** Calls such as {@code PUT /v1/verdicts} reach the node, and their answers wait. */
  void holdAnswers(String pattern) {
    hold(pattern, true);
  }

  /** Such calls wait before they reach the node. */
  void holdCalls(String pattern) {
    hold(pattern, false);
  }

  void awaitHeld() throws Exception {
    TestCluster.await(
        "a call is held",
        () -> Boolean.TRUE.equals(page.executeScript("return link.gate.reached")));
  }

  void release() throws Exception {
    awaitHeld();
    page.executeScript("link.pattern = null; link.gate.resolve()");
  }

  void breakOff() throws Exception {
    awaitHeld();
    page.executeScript("link.pattern = null; link.gate.reject(new TypeError())");
  }

  /** How many writes the page has begun. A click or key begins its write before it returns. */
  long writes() {
    return (Long) page.executeScript("return link.writes");
  }

  private void hold(String pattern, boolean delivers) {
    page.executeScript(
        """
        link.pattern = new RegExp(arguments[0]);
        link.gate = { ...Promise.withResolvers(), delivers: arguments[1] };
        """,
        pattern,
        delivers);
  }
}
