/** Says what has become of the runs after the one on show. */

import { poll } from "./api.js";
import { listing } from "./banner.js";
import { div, el, failure, fill, notice } from "./dom.js";
import { counted, time } from "./format.js";

/** @import { Interim, Run, Summary } from "./types.js" */

const RECENT_RUNS = 50;

export const news = div("news");

/** Numbers the refreshes, so that a slow answer cannot replace a later one. */
let refreshes = 0;

/** @param {Summary} [shown] */
export async function refreshNews(shown) {
  const ticket = ++refreshes;
  const notices = await newsSince(shown).catch((error) => [shown && failure(error)]);
  const fresh = div("news", ...notices);
  // Unchanged notices stay, or a screen reader would repeat them and a click could miss its link.
  if (ticket === refreshes && text(fresh) !== text(news)) {
    fill(news, ...fresh.childNodes);
  }
}

/** @param {Element} box its words, and where its links lead */
function text(box) {
  return box.textContent + [...box.querySelectorAll("a")].map((link) => link.hash).join();
}

/** @param {Summary} [shown] */
async function newsSince(shown) {
  /** @type {{runs: Run[]}} */
  const { runs } = await poll("runs", { limit: RECENT_RUNS });
  // An interim result's own run may end too.
  const known = shown ? shown.run - (shown.interim ? 1 : 0) : 0;
  const complete = runs.find((run) => run.run > known && run.state === "complete");
  const later = runs.filter((run) => run.run > (complete?.run ?? known));
  const failed = later.find((run) => run.state === "failed");
  const open = later.findLast((run) => run.state === "running" || run.state === "queued");
  return [
    complete &&
      notice(
        `Run ${complete.run} is ${shown?.interim ? "complete" : "newer"}. `,
        el("a", { href: `#run=${complete.run}` }, "Open it"),
      ),
    failed && failure(`The newer run ${failed.run} failed: ${failed.failure}`),
    open && underWay(await poll(`runs/${open.run}`)),
    later.length > 0 && (await interimOffer(shown?.interim)),
  ];
}

/** @param {Interim} [shown] */
export async function interimOffer(shown) {
  /** @type {{interim: Interim | null}} */
  const { interim } = await poll("interim");
  return (
    interim &&
    interim.id !== shown?.id &&
    notice(
      `${shown ? "A newer" : "An"} interim result of run ${interim.run} has ${counted(interim.pairs, "pair")} so far. It is incomplete. `,
      el("a", { id: "open-interim", href: `#interim=${interim.id}` }, "Open it"),
    )
  );
}

/** @param {Run} run */
function underWay({ run, progress }) {
  const awaited = (progress?.awaited ?? []).map((it) => `${it.office} (since ${time(it.since)})`);
  return awaited.length === 0
    ? notice(`Run ${run} is under way${progress ? ` (${progress.phase})` : ""}.`)
    : notice(`Run ${run} is waiting for `, listing(awaited, "office"), ".");
}
