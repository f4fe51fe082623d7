/** Signs the user in, pins a result, and shows the view that the address names. */

import { get, hasStatus, poll } from "./api.js";
import { banner, showCaveats } from "./banner.js";
import { chartsView } from "./charts.js";
import { checkView } from "./check.js";
import { clustersView, showClusters } from "./clusters.js";
import { compareView } from "./compare.js";
import { el, failure, fill, notice, part, span } from "./dom.js";
import { expireStoredDrafts, mayDiscardDrafts, restoreDrafts } from "./drafts.js";
import { entitiesView } from "./entities.js";
import { dropErased } from "./erasures.js";
import { exportsView } from "./exports.js";
import { findingsView, refreshFindings } from "./findings.js";
import { listenForKeys } from "./keys.js";
import { refreshClerksNews, refreshNews } from "./news.js";
import { keepNoticesInView } from "./notices.js";
import { START_OVER, amend, linkTo, linkToResult, place, source } from "./place.js";
import { latestRunLink } from "./result-link.js";
import {
  claimAddress,
  credential,
  dropForeignAddress,
  session,
  signIn,
  signOut,
} from "./session.js";
import { signInForm } from "./sign-in.js";

/** @import { Child } from "./dom.js" */
/** @import { Me, Summary } from "./types.js" */

const NEWS_INTERVAL_MILLIS = 15_000;
const NO_RUN = "No run is complete yet. This page will open the first one.";

/** @type {Record<string, [string, (summary: Summary, me: Me) => Node]>} */
const VIEWS = {
  clusters: ["Clusters", () => clustersView],
  entities: ["Entities", entitiesView],
  findings: ["Findings", (summary, me) => findingsView(me, Object.keys(summary.cutoff))],
  compare: ["Compare", compareView],
  charts: ["Charts", chartsView],
  exports: ["Exports", exportsView],
};

const view = part("view");

/** @type {Me | undefined} */
let me;

/** @type {Summary | undefined} */
let pinned;

async function show() {
  dropForeignAddress();
  const given = place().credential;
  if (given) {
    amend({ credential: undefined });
    if (given !== credential() && mayDiscardDrafts("Sign in with another credential")) {
      return signIn(given);
    }
  }
  if (credential() === null) {
    return fill(view, signInForm());
  }
  const address = location.hash;
  try {
    me ??= await identify();
    if (me.role === "writer" || me.role === "monitor") {
      return signOut("That credential is not an auditor's or a clerk's.");
    }
    claimAddress();
    if (me.role === "checker" || (me.role === "admin" && place().view === "check")) {
      return checkView().isConnected ? undefined : fill(view, checkView());
    }
    restoreDrafts();
    if (me.role === "clerk") {
      return await showFindings(me);
    }
    /** @type {Summary} */
    const summary = pinned && isNamed(pinned) ? pinned : await summarise();
    if (address !== location.hash) {
      return;
    }
    if ((source().digest ?? summary.digest) === summary.digest) {
      showResult(summary, me);
    } else if (!followsEntity()) {
      showRenumbered();
    }
  } catch (error) {
    if (address === location.hash && !(hasStatus(error, 404) && followsEntity())) {
      showFailure(error);
    }
  }
}

/**
 * A clerk may not read a run's summary, but stays on one run all the same.
 *
 * @param {Me} clerk
 */
async function showFindings(clerk) {
  if (!namesResult()) {
    const { latest_run } = await get("interim");
    if (!namesResult()) {
      amend({ run: latest_run ?? undefined });
    }
  }
  fill(view, namesResult() ? findingsView(clerk, []) : notice(NO_RUN));
  refreshClerksNews();
}

function namesResult() {
  return Boolean(source().run || source().interim);
}

/** @returns {Promise<Summary>} */
async function summarise() {
  const [summary, { auditors }] = await Promise.all([
    get("summary", currentSource()),
    get("auditors"),
  ]);
  return { ...summary, auditors };
}

/** The result that the address names, whatever erasures have made of it. */
function currentSource() {
  return { ...source(), digest: undefined };
}

/** Finds out whether the result on show was replaced, or is no longer kept. */
async function checkPinned() {
  const checked = pinned;
  const outdated =
    checked &&
    (await poll("summary", currentSource()).then(
      (now) => now.digest !== checked.digest,
      (error) => hasStatus(error, 404),
    ));
  if (outdated && checked === pinned) {
    pinned = undefined;
    show();
  }
}

async function identify() {
  /** @type {Me} */
  const found = await get("me");
  Object.assign(session, { name: found.name, role: found.role, offices: found.offices });
  const limit = found.offices.length > 0 ? ` for ${found.offices.join(", ")}` : "";
  fill(
    part("user"),
    span("muted", span("id", found.name), ` · ${found.role}${limit}`),
    el("button", { onclick: () => mayDiscardDrafts("Sign out") && signOut() }, "Sign out"),
  );
  return found;
}

/** @param {Summary} summary */
function isNamed(summary) {
  const { run, interim, digest = summary.digest } = source();
  return summary.interim
    ? summary.interim.id === interim
    : String(summary.run) === run && summary.digest === digest;
}

/**
 * @param {Summary} summary
 * @param {Me} user
 */
function showResult(summary, user) {
  // From here on the address names the result, so paging stays on it when a newer one is published.
  // An entity's address without one is meant to follow the latest.
  if (namesResult() || !namesEntity()) {
    amend({
      run: summary.interim ? undefined : summary.run,
      interim: summary.interim?.id,
      digest: summary.digest,
    });
  }
  if (summary !== pinned) {
    pinned = summary;
    document.title = summary.interim ? "INCOMPLETE · nearjoin review" : "nearjoin review";
    fill(part("banner"), banner(summary));
    showCaveats(summary);
    refreshNews(summary);
  }
  const name = viewName();
  if (name === "entities") {
    amend({ view: name });
  }
  fill(
    part("tabs"),
    ...Object.entries(VIEWS).map(([key, [label]]) =>
      el(
        "a",
        { id: `tab-${key}`, href: linkTo({ view: key }), ariaCurrent: String(key === name) },
        label,
      ),
    ),
  );
  const content = VIEWS[name][1](summary, user);
  if (!content.isConnected) {
    fill(view, content);
  }
  if (content === clustersView) {
    showClusters(summary, user);
  }
}

function viewName() {
  return (
    Object.keys(VIEWS).find((key) => key === place().view) ??
    (place().entity ? "entities" : "clusters")
  );
}

function namesEntity() {
  return viewName() === "entities" && Boolean(place().entity);
}

/** An entity outlasts the result in its address. Returns whether the page moves on to the latest. */
function followsEntity() {
  const follows = namesEntity() && namesResult();
  if (follows) {
    location.replace(linkToResult({}));
  }
  return follows;
}

function showRenumbered() {
  showInstead(
    notice(
      `An erasure has changed run ${source().run}, so its clusters have other numbers now. `,
      el("a", { href: linkTo({ ...START_OVER, digest: undefined }) }, "Open it again"),
    ),
  );
}

/** @param {unknown} error */
function showFailure(error) {
  showInstead(
    hasStatus(error, 404) && !namesResult() ? notice(NO_RUN) : failure(error),
    namesResult() && latestRunLink(),
  );
}

/** @param {Child[]} content what stands in the place of a result */
function showInstead(...content) {
  pinned = undefined;
  fill(part("tabs"));
  fill(part("banner"));
  showCaveats({});
  fill(view, ...content);
  if (me && me.role !== "clerk" && me.role !== "checker") {
    refreshNews();
  }
}

function refresh() {
  if (credential() === null && expireStoredDrafts()) {
    show();
  }
  if (document.hidden || credential() === null) {
    return;
  }
  dropErased();
  if (pinned) {
    refreshNews(pinned);
    checkPinned();
  } else if (me?.role === "clerk" && namesResult()) {
    refreshClerksNews();
    refreshFindings();
  } else {
    show();
  }
}

addEventListener("hashchange", show);
addEventListener("missing", checkPinned);
document.addEventListener("visibilitychange", refresh);
setInterval(refresh, NEWS_INTERVAL_MILLIS);
keepNoticesInView();
listenForKeys();
show();
