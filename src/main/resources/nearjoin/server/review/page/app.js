/** Signs the auditor in, pins a run, and shows the view that the address names. */

import { ApiError, get, isSignedIn, signIn, signOut } from "./api.js";
import { banner, refreshNews } from "./banner.js";
import { chartsView } from "./charts.js";
import { clustersView, showClusters } from "./clusters.js";
import { el, failure, fill } from "./dom.js";
import { exportsView } from "./exports.js";
import { amend, linkTo, place } from "./place.js";

/** @import { Summary } from "./types.js" */

const NEWS_INTERVAL_MILLIS = 15_000;
const VIEWS = { clusters: "Clusters", charts: "Charts", exports: "Exports" };

const tabs = part("tabs");
const bannerBox = part("banner");
const view = part("view");

/** @type {Summary | undefined} */
let pinned;

/** @param {string} id */
function part(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

async function show() {
  const { credential, run } = place();
  if (credential) {
    signIn(credential);
    amend({ credential: undefined });
  }
  if (!isSignedIn()) {
    return showSignIn();
  }
  const address = location.hash;
  try {
    /** @type {Summary} */
    const summary = pinned && String(pinned.run) === run ? pinned : await get("summary", { run });
    if (address === location.hash) {
      showRun(summary);
    }
  } catch (error) {
    showFailure(error);
  }
}

/** @param {Summary} summary */
function showRun(summary) {
  // From here on the address names the run, so paging stays on it when a newer one is published.
  amend({ run: summary.run });
  if (summary !== pinned) {
    pinned = summary;
    fill(bannerBox, banner(summary));
    refreshNews(summary.run);
  }
  const name = place().view ?? "clusters";
  fill(
    tabs,
    ...Object.entries(VIEWS).map(([key, label]) =>
      el("a", { href: linkTo({ view: key }), ariaCurrent: String(key === name) }, label),
    ),
    signOutButton(),
  );
  if (name === "charts") {
    fill(view, chartsView(summary));
  } else if (name === "exports") {
    fill(view, exportsView(summary));
  } else {
    showClusters(summary);
    if (!clustersView.isConnected) {
      fill(view, clustersView);
    }
  }
}

/** @param {unknown} error */
function showFailure(error) {
  if (error instanceof ApiError && (error.status === 401 || error.status === 403)) {
    const unknown = "This node does not know that credential.";
    return showSignIn(
      failure(error.status === 401 ? unknown : "That credential is not an auditor's."),
    );
  }
  pinned = undefined;
  fill(tabs, signOutButton());
  fill(bannerBox);
  fill(view, failure(error), place().run && el("a", { href: "#" }, "Open the latest run"));
  refreshNews(0).then((news) => pinned || fill(bannerBox, news));
}

/** @param {Node} [refusal] */
function showSignIn(refusal) {
  signOut();
  pinned = undefined;
  const secret = el("input", {
    type: "password",
    required: true,
    pattern: " *[!-~]+ *",
    autocomplete: "off",
  });
  /** @param {SubmitEvent} event */
  const onsubmit = (event) => {
    event.preventDefault();
    signIn(secret.value.trim());
    show();
  };
  fill(tabs);
  fill(bannerBox);
  fill(
    view,
    el(
      "form",
      { className: "card sign-in", onsubmit },
      el("h2", {}, "Sign in"),
      el("p", { className: "muted" }, "An admin makes one with “nearjoin credential add”."),
      el("label", {}, "Auditor's credential", secret),
      refusal,
      el("button", { className: "primary" }, "Sign in"),
    ),
  );
  secret.focus();
}

function signOutButton() {
  return el("button", { onclick: () => showSignIn() }, "Sign out");
}

addEventListener("hashchange", show);
setInterval(() => pinned && !document.hidden && refreshNews(pinned.run), NEWS_INTERVAL_MILLIS);
show();
