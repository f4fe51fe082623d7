/** Names the run on show, and says what has become of newer ones. */

import { get } from "./api.js";
import { div, el, failure, fill, notice, span } from "./dom.js";
import { count, counted, time } from "./format.js";

/** @import { Run, Summary } from "./types.js" */

const RECENT_RUNS = 20;
const NAMED_OFFICES = 8;

const news = div("news");

/** Numbers the refreshes, so that a slow answer cannot replace a later one. */
let refreshes = 0;

/** @param {Summary} summary */
export function banner(summary) {
  const offices = Object.keys(summary.cutoff);
  return el(
    "section",
    { ariaLabel: "Run" },
    div(
      "card facts",
      fact("Run", String(summary.run)),
      fact("Cutoff", time(summary.requested_at)),
      fact("Threshold", summary.threshold),
      fact(
        "Offices",
        el(
          "details",
          {},
          el("summary", {}, count(offices.length)),
          div("card popup", offices.join(", ")),
        ),
      ),
      fact("Records", count(summary.records)),
      fact("Clusters", count(summary.clusters)),
      fact("Pairs", count(summary.pairs)),
      summary.base !== undefined &&
        fact(
          `Since run ${summary.base}`,
          `${count(summary.new_pairs)} new, ${count(summary.gone_pairs)} gone`,
        ),
    ),
    ...summary.losses.map(({ office, accepted_at }) =>
      notice(`${office} lost records. An operator accepted that loss on ${time(accepted_at)}.`),
    ),
    news,
  );
}

/**
 * Resolves to the box of notices, once it is up to date.
 *
 * @param {number} shown the run on show, or 0
 */
export async function refreshNews(shown) {
  const ticket = ++refreshes;
  const notices = await newsSince(shown).catch((error) => [shown > 0 && failure(error)]);
  const fresh = div("news", ...notices);
  // Unchanged notices stay, or a screen reader would repeat them and a click could miss its link.
  if (ticket === refreshes && !fresh.isEqualNode(news)) {
    fill(news, ...fresh.childNodes);
  }
  return news;
}

/** @param {number} shown */
async function newsSince(shown) {
  /** @type {{runs: Run[]}} */
  const { runs } = await get("runs", { limit: RECENT_RUNS });
  const complete = runs.find((run) => run.run > shown && run.state === "complete");
  const later = runs.filter((run) => run.run > (complete?.run ?? shown));
  const failed = later.find((run) => run.state === "failed");
  const open = later.findLast((run) => run.state !== "failed");
  return [
    complete &&
      notice(`Run ${complete.run} is newer. `, el("a", { href: `#run=${complete.run}` }, "Open it")),
    failed && failure(`The newer run ${failed.run} failed: ${failed.failure}`),
    open && notice(underWay(await get(`runs/${open.run}`))),
  ];
}

/** @param {Run} run */
function underWay({ run, progress }) {
  const awaited = progress?.awaited ?? [];
  if (awaited.length === 0) {
    return `The newer run ${run} is under way${progress ? ` (${progress.phase})` : ""}.`;
  }
  const named = awaited
    .slice(0, NAMED_OFFICES)
    .map((it) => `${it.office} (since ${time(it.since)})`);
  const others = awaited.length - named.length;
  const rest = others > 0 ? ` and ${counted(others, "other office")}` : "";
  return `The newer run ${run} is waiting for ${named.join(", ")}${rest}.`;
}

/**
 * @param {string} label
 * @param {Node | string} value
 */
function fact(label, value) {
  return div("fact", span("label", label), value);
}
