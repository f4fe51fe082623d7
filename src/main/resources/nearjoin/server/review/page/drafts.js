/** Verdicts that were entered and are not saved, so that looking elsewhere loses nothing. */

import { div, el, fillIfChanged, part } from "./dom.js";
import { credential } from "./session.js";

/** @import { Verdict } from "./types.js" */

/**
 * @typedef {object} Draft
 * @property {string | undefined} finding
 * @property {string} note
 * @property {Verdict | null} seen the verdict that stood when the auditor began
 * @property {string} address where it was entered
 * @property {HTMLElement} form the last one that showed it
 * @property {boolean} [saving]
 * @property {string} [failure] what came of the last try to save it
 */

/** @type {Map<string, Draft>} */
export const drafts = new Map();

/** Has the forms on show read their drafts and their verdicts again. */
export function refreshForms() {
  document.querySelectorAll(".verdict").forEach((form) => form.dispatchEvent(new Event("refresh")));
}

/** Lists above every view the drafts that failed to save, and those that were left behind. */
export function showUnsaved() {
  const notices = [...drafts].map(([key, { failure, saving, form, address, finding, note }]) => {
    const onclick = () => {
      drafts.delete(key);
      showUnsaved();
      refreshForms();
    };
    const entered = [finding, note && `“${note}”`].filter(Boolean).join(", ");
    const left = !form.isConnected && !saving && `What you entered is not saved: ${entered}.`;
    const message = failure ?? left;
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

addEventListener("beforeunload", (event) => {
  if (drafts.size > 0 && credential() !== null) {
    event.preventDefault();
  }
});
