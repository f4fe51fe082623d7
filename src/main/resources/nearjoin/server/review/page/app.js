/** Signs the user in, pins a result, and shows the view that the address names. */

import { get, hasStatus } from "./api.js";
import { banner } from "./banner.js";
import { chartsView } from "./charts.js";
import { clustersView, showClusters } from "./clusters.js";
import { compareView } from "./compare.js";
import { el, failure, fill, notice, part, span } from "./dom.js";
import { exportsView } from "./exports.js";
import { findingsView } from "./findings.js";
import { listenForKeys } from "./keys.js";
import { news, refreshNews } from "./news.js";
import { amend, linkTo, place, source } from "./place.js";
import { credential, signIn, signOut } from "./session.js";
import { signInForm } from "./sign-in.js";

/** @import { Me, Summary } from "./types.js" */

const NEWS_INTERVAL_MILLIS = 15_000;

/** @type {Record<string, [string, (summary: Summary, me: Me) => Node]>} */
const VIEWS = {
  clusters: ["Clusters", () => clustersView],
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
  const given = place().credential;
  if (given) {
    amend({ credential: undefined });
    return signIn(given);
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
    if (me.role === "clerk") {
      return fill(view, findingsView(me, []));
    }
    /** @type {Summary} */
    const summary = pinned && isNamed(pinned) ? pinned : await summarise();
    if (address === location.hash) {
      showResult(summary, me);
    }
  } catch (error) {
    showFailure(error);
  }
}

/** @returns {Promise<Summary>} */
async function summarise() {
  const [summary, { auditors }] = await Promise.all([get("summary", source()), get("auditors")]);
  return { ...summary, auditors };
}

async function identify() {
  /** @type {Me} */
  const found = await get("me");
  const limit = found.offices.length > 0 ? ` for ${found.offices.join(", ")}` : "";
  const leave = () => {
    history.replaceState(null, "", location.pathname);
    signOut();
  };
  fill(
    part("user"),
    span("muted", span("id", found.name), ` · ${found.role}${limit}`),
    el("button", { onclick: leave }, "Sign out"),
  );
  return found;
}

/** @param {Summary} summary */
function isNamed(summary) {
  const { run, interim } = source();
  return summary.interim ? summary.interim.id === interim : String(summary.run) === run;
}

/**
 * @param {Summary} summary
 * @param {Me} user
 */
function showResult(summary, user) {
  // From here on the address names the result, so paging stays on it when a newer one is published.
  amend({ run: summary.interim ? undefined : summary.run, interim: summary.interim?.id });
  if (summary !== pinned) {
    pinned = summary;
    document.title = summary.interim ? "INCOMPLETE · nearjoin review" : "nearjoin review";
    fill(part("banner"), banner(summary), news);
    refreshNews(summary);
  }
  const name = Object.keys(VIEWS).find((key) => key === place().view) ?? "clusters";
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

/** @param {unknown} error */
function showFailure(error) {
  const { run, interim } = source();
  pinned = undefined;
  fill(part("tabs"));
  fill(part("banner"), news);
  fill(
    view,
    hasStatus(error, 404) && !run && !interim
      ? notice("No run is complete yet. This page will open the first one.")
      : failure(error),
    (run || interim) && el("a", { href: "#" }, "Open the latest complete run"),
  );
  refreshNews();
}

function refresh() {
  if (document.hidden || credential() === null || me?.role === "clerk") {
    return;
  }
  if (pinned) {
    refreshNews(pinned);
  } else {
    show();
  }
}

addEventListener("hashchange", show);
document.addEventListener("visibilitychange", refresh);
setInterval(refresh, NEWS_INTERVAL_MILLIS);
listenForKeys();
show();
