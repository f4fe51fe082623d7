package nearjoin.server.review;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import nearjoin.server.node.TestCluster;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium from the PATH. Without it or its driver, the test is skipped. */
final class Browser implements AutoCloseable {
  private final ChromeDriver driver;

  Browser(Path downloads) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(onPath("chromium"))
            .setExperimentalOption(
                "prefs", Map.of("download.default_directory", downloads.toString()))
            .addArguments(
                "--headless",
                "--window-size=1400,1400",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      // Chromium refuses to start its sandbox as root.
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver")).build(),
            options);
  }

  void open(String url) {
    driver.get(url);
  }

  void reload() {
    driver.navigate().refresh();
  }

  String address() {
    return driver.getCurrentUrl();
  }

  WebElement find(String selector) throws Exception {
    TestCluster.await(selector + " appears", () -> !texts(selector).isEmpty());
    return driver.findElement(By.cssSelector(selector));
  }

  /** As a user does. The page may replace the element before the click, which then never came. */
  void click(String selector) throws Exception {
    TestCluster.await(
        selector + " is clicked",
        () -> {
          try {
            find(selector).click();
            return true;
          } catch (StaleElementReferenceException _) {
            return false;
          }
        });
  }

  /** Finds and clicks in one step, for a link or button that the page may replace at any time. */
  void activate(String selector) throws Exception {
    String script = "const it = document.querySelector(arguments[0]); it?.click(); return !!it";
    TestCluster.await(
        selector + " appears", () -> Boolean.TRUE.equals(driver.executeScript(script, selector)));
  }

  /** Two clicks on one spot, with time for a save between them. */
  void doubleClickSlowly(String selector) throws Exception {
    new Actions(driver)
        .moveToElement(find(selector))
        .click()
        .pause(Duration.ofMillis(300))
        .click()
        .perform();
  }

  /** The second click of a double click, on what has taken the place of the first one's target. */
  void endDoubleClickOn(String selector) throws Exception {
    driver.executeScript(
        "arguments[0].dispatchEvent(new MouseEvent('click', {detail: 2, bubbles: true}))",
        find(selector));
  }

  void press(String keys) throws Exception {
    type(new Actions(driver).sendKeys(keys));
  }

  void pressWithShift(String keys) throws Exception {
    type(new Actions(driver).keyDown(Keys.SHIFT).sendKeys(keys).keyUp(Keys.SHIFT));
  }

  /** Keys as they come, with no Enter for a verdict that they propose. */
  void pressOnly(String keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  /** When it returns, any save that the keys could make has begun. */
  private void type(Actions keys) throws Exception {
    keys.perform();
    confirmAnyVerdict();
  }

  private void confirmAnyVerdict() throws Exception {
    if (!texts("#keys.waiting").isEmpty()) {
      pressOnly(Keys.ENTER.toString());
    }
    TestCluster.await("no key waits", () -> texts("#keys.waiting").isEmpty());
  }

  /** Sets the address and presses a key, before the page has heard of the new address. */
  void pressOnLeavingFor(String hash, String key) throws Exception {
    find("#keys.on");
    driver.executeScript(
        "location.hash = arguments[0]; dispatchEvent(new KeyboardEvent('keydown', {key: arguments[1]}))",
        hash,
        key);
    confirmAnyVerdict();
  }

  void back() {
    driver.navigate().back();
  }

  void resize(int width, int height) {
    driver.manage().window().setSize(new Dimension(width, height));
  }

  /** Sizes the page itself, without the browser's frame. */
  void showOnly(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  void scrollToEnd() {
    driver.executeScript("scrollTo(0, document.body.scrollHeight)");
  }

  boolean isWiderThanItsWindow() {
    return Boolean.TRUE.equals(
        driver.executeScript("return document.documentElement.scrollWidth > innerWidth"));
  }

  boolean isScrolled() {
    return Boolean.TRUE.equals(driver.executeScript("return scrollY > 0"));
  }

  /** Answers the question that the page has put, and returns it. */
  String answer(boolean agreeing) {
    Alert alert = driver.switchTo().alert();
    String question = alert.getText();
    if (agreeing) {
      alert.accept();
    } else {
      alert.dismiss();
    }
    return question;
  }

  /** Whether the middle of an element is in the window, and not covered. */
  boolean isInView(String selector) throws Exception {
    return Boolean.TRUE.equals(
        driver.executeScript(
            """
            const { left, top, width, height } = arguments[0].getBoundingClientRect();
            return arguments[0].contains(document.elementFromPoint(left + width / 2, top + height / 2));
            """,
            find(selector)));
  }

  /** Takes over the link of the page that is loaded now. */
  SlowLink slowLink() {
    return new SlowLink(driver);
  }

  /** As when the user comes back to the tab. */
  void revisit() {
    driver.executeScript("document.dispatchEvent(new Event('visibilitychange'))");
  }

  /** Also if it takes no clicks. */
  void clickWhereItStands(String selector) throws Exception {
    new Actions(driver).moveToElement(find(selector)).click().perform();
  }

  void advanceClock(Duration by) {
    driver.executeScript(
        "const [now, by] = [Date.now, arguments[0]]; Date.now = () => now() + by", by.toMillis());
  }

  String storage() {
    return String.valueOf(driver.executeScript("return JSON.stringify(sessionStorage)"));
  }

  String valueOf(String selector) throws Exception {
    return find(selector).getDomProperty("value");
  }

  WebElement focused() {
    return driver.switchTo().activeElement();
  }

  /** Read in one step, because the page may replace elements between two. */
  List<String> texts(String selector) {
    String script = "return [...document.querySelectorAll(arguments[0])].map(it => it.textContent)";
    return ((List<?>) driver.executeScript(script, selector))
        .stream().map(String::valueOf).toList();
  }

  void awaitText(String selector, String text) throws Exception {
    TestCluster.await(
        selector + " shows " + text,
        () -> texts(selector).stream().anyMatch(it -> it.contains(text)));
  }

  /** Script errors, refused loads and breaches of the content security policy, since last asked. */
  List<String> complaints() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File onPath(String program) {
    Optional<File> found =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .map(folder -> new File(folder, program))
            .filter(File::canExecute)
            .findFirst();
    assumeTrue(found.isPresent(), program + " is not installed");
    return found.orElseThrow();
  }
}
