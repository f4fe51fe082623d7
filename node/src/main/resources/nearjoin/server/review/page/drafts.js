/**
 * What was entered and is not saved: verdicts, notes, links and assignments. It ends only by being
 * saved or discarded, so it outlasts a reload, and for a day a credential that stops working.
 */

import { div, el, fillIfChanged, part } from "./dom.js";
import { counted } from "./format.js";
import { restarting, session } from "./session.js";

/** @import { Verdict } from "./types.js" */

/**
 * @typedef {object} Draft
 * @property {string | undefined} finding or another choice, in words
 * @property {string} note
 * @property {Verdict | null} seen the verdict that stood when the auditor began
 * @property {string} address where it was entered
 * @property {HTMLElement} [form] the last one that showed it
 * @property {boolean} [saving]
 * @property {string} [failure] what came of the last try to save it
 */

/** @type {Map<string, Draft>} */
export const drafts = new Map();

const STORED = "nearjoin-drafts";
const DAY_MILLIS = 24 * 60 * 60 * 1000;
const INTERRUPTED = "The page was left during a save, which may not have arrived.";

/** Until the stored drafts have been read, they must not be overwritten. */
let restored = false;

/** @returns {{owner: string, entries: [string, Draft][], expires?: number, discarded?: number}} */
function stored() {
  return JSON.parse(sessionStorage.getItem(STORED) ?? "null") ?? { owner: "", entries: [] };
}

function store() {
  if (restored) {
    const entries = [...drafts].map(([key, { finding, note, seen, address, saving, failure }]) => [
      key,
      { finding, note, seen, address, failure: saving ? INTERRUPTED : failure },
    ]);
    sessionStorage.setItem(STORED, JSON.stringify({ owner: session.name, entries }));
  }
}

/** Once the user is known. Another user's drafts are dropped, as the sign-in form has warned. */
export function restoreDrafts() {
  if (!restored) {
    const { owner, entries } = stored();
    if (owner === session.name) {
      entries.forEach(([key, draft]) => drafts.set(key, draft));
    }
    restored = true;
    store();
    showUnsaved();
  }
}

/** While nobody is signed in. Returns whether it has just discarded them. */
export function expireStoredDrafts() {
  const { owner, entries, expires = Date.now() + DAY_MILLIS } = stored();
  if (entries.length === 0) {
    return false;
  }
  const over = Date.now() >= expires;
  const left = over ? { entries: [], discarded: entries.length } : { entries, expires };
  sessionStorage.setItem(STORED, JSON.stringify({ owner, ...left }));
  return over;
}

/** For the sign-in form, which anyone may be looking at, so without their text. */
export function describeStoredDrafts() {
  expireStoredDrafts();
  const { owner, entries, discarded } = stored();
  if (discarded) {
    return `Not saved, and discarded after a day: ${counted(discarded, "entry", "entries")} of ${owner}.`;
  }
  return (
    entries.length > 0 &&
    `Not saved: ${counted(entries.length, "entry", "entries")} of ${owner}. Sign in as ${owner} in this tab within a day to go on. Signing in as anyone else discards what was entered.`
  );
}

/**
 * Asks if there are drafts, and drops them if the user agrees.
 *
 * @param {string} action what would lose them
 */
export function mayDiscardDrafts(action) {
  const agreed =
    drafts.size === 0 ||
    confirm(
      `Not saved: ${counted(drafts.size, "entry", "entries")}. ${action}, and discard what you entered?`,
    );
  if (agreed) {
    drafts.clear();
  }
  return agreed;
}

/** Has the forms on show read their drafts and their verdicts again. */
export function refreshForms() {
  document
    .querySelectorAll(".verdict, .link-form")
    .forEach((form) => form.dispatchEvent(new Event("refresh")));
}

/** Lists above every view the drafts that failed to save, and those that were left behind. */
export function showUnsaved() {
  const notices = [...drafts].map(([key, { failure, saving, form, address, finding, note }]) => {
    const onclick = (/** @type {MouseEvent} */ { detail: clicks }) => {
      // The second half of a double click was aimed at the notice that stood here before.
      if (clicks > 1) {
        return;
      }
      drafts.delete(key);
      showUnsaved();
      refreshForms();
    };
    const entered = [finding, note && `“${note}”`].filter(Boolean).join(", ");
    const left = !form?.isConnected && !saving && `What you entered is not saved: ${entered}.`;
    const message = failure
      ? `${failure}${left && entered ? ` You entered: ${entered}.` : ""}`
      : left;
    return (
      message &&
      div(
        "notice failed",
        el("span", { role: "alert" }, `${message} `),
        el("a", { href: address }, "Go to it"),
        el("button", { onclick }, "Discard"),
      )
    );
  });
  fillIfChanged(part("unsaved"), ...notices);
}

new MutationObserver(showUnsaved).observe(part("view"), { childList: true, subtree: true });

// A browser may drop a tab in the background without any further event.
document.addEventListener("visibilitychange", store);
addEventListener("pagehide", store);

addEventListener("beforeunload", (event) => {
  if (drafts.size > 0 && !restarting) {
    event.preventDefault();
  }
});
