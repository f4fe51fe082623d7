/** Verdicts that were entered and are not saved, so that looking elsewhere loses nothing. */

import { div, el, fill, part } from "./dom.js";
import { credential } from "./session.js";

/**
 * @typedef {object} Draft
 * @property {string | undefined} finding
 * @property {string} note
 * @property {number} revision of the verdict that the auditor saw
 * @property {{message: string, address: string}} [failed] why saving it failed, and where it was
 */

/** @type {Map<string, Draft>} */
export const drafts = new Map();

/** Lists the failed saves above every view: the auditor may have moved on before one failed. */
export function showFailedSaves() {
  const notices = [...drafts].map(([key, { failed }]) => {
    const onclick = () => {
      drafts.delete(key);
      showFailedSaves();
    };
    return (
      failed &&
      div(
        "notice failed",
        el("span", { role: "alert" }, `A verdict is not saved. ${failed.message} `),
        el("a", { href: failed.address }, "Go to it"),
        el("button", { onclick }, "Discard"),
      )
    );
  });
  fill(part("unsaved"), ...notices);
}

addEventListener("beforeunload", (event) => {
  if (drafts.size > 0 && credential() !== null) {
    event.preventDefault();
  }
});
