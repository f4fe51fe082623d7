/** Says what has become of the runs after the one on show. */

import { poll } from "./api.js";
import { listing } from "./banner.js";
import { failure, fillIfChanged, notice, part } from "./dom.js";
import { counted, time } from "./format.js";
import { source } from "./place.js";
import { latestRunLink, resultLink } from "./result-link.js";

/** @import { Child } from "./dom.js" */
/** @import { Interim, Run, Summary } from "./types.js" */

const RECENT_RUNS = 50;

/** Numbers the refreshes, so that a slow answer cannot replace a later one. */
let refreshes = 0;

/** @param {Summary} [shown] */
export function refreshNews(shown) {
  return publish(newsSince(shown).catch((error) => [shown && failure(error)]));
}

/** A clerk may not list the runs, so hears only of results. */
export function refreshClerksNews() {
  return publish(resultsOnOffer().catch((error) => [failure(error)]));
}

/** @param {Promise<Child[]>} coming */
async function publish(coming) {
  const ticket = ++refreshes;
  const notices = await coming;
  if (ticket === refreshes) {
    fillIfChanged(part("news"), ...notices);
  }
}

async function resultsOnOffer() {
  const shown = source();
  /** @type {{interim: Interim | null, latest_run: number | null}} */
  const { interim, latest_run } = await poll("interim");
  const ended = shown.interim && !interim;
  const other = shown.run && latest_run !== null && latest_run !== Number(shown.run);
  const standing = Number(latest_run) > Number(shown.run) ? "newer" : "the latest";
  return [
    ended && notice("This interim result has ended. ", latestRunLink()),
    other && notice(`Run ${latest_run} is ${standing}. `, resultLink({ run: latest_run })),
    interimOffer(interim, shown.interim),
  ];
}

/** @param {Summary} [shown] */
async function newsSince(shown) {
  /** @type {{runs: Run[]}} */
  const { runs } = await poll("runs", { limit: RECENT_RUNS });
  // An interim result's own run may end too.
  const known = shown ? shown.run - (shown.interim ? 1 : 0) : Number(source().run) || 0;
  const complete = runs.find((run) => run.run > known && run.state === "complete");
  const later = runs.filter((run) => run.run > (complete?.run ?? known));
  const failed = later.find((run) => run.state === "failed");
  const open = later.findLast((run) => run.state === "running" || run.state === "queued");
  return [
    complete &&
      notice(
        `Run ${complete.run} is ${source().run ? "newer" : "complete"}. `,
        resultLink({ run: complete.run }),
      ),
    failed && failure(`The newer run ${failed.run} failed: ${failed.failure}`),
    open && underWay(await poll(`runs/${open.run}`)),
    later.length > 0 && interimOffer((await poll("interim")).interim, shown?.interim?.id),
  ];
}

/**
 * @param {Interim | null} interim the newest
 * @param {string | undefined} shown the id of the one on show
 */
function interimOffer(interim, shown) {
  return (
    interim &&
    interim.id !== shown &&
    notice(
      `${shown ? "A newer" : "An"} interim result of run ${interim.run} has ${counted(interim.pairs, "pair")} so far. It is incomplete. `,
      Object.assign(resultLink({ interim: interim.id }), { id: "open-interim" }),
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
