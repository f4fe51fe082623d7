/** Tells of the last verdict that was saved, and takes it back. */

import { call } from "./api.js";
import { el, fill, part, span } from "./dom.js";
import { refreshForms } from "./drafts.js";
import { session } from "./session.js";

/** @import { Query, Standing } from "./types.js" */

/**
 * @typedef {object} Save
 * @property {"pair" | "cluster"} noun
 * @property {Query} subject
 * @property {string} address where it was made
 * @property {Standing} before
 * @property {Standing} after
 */

/** @param {Save} save */
export function offerUndo(save) {
  const { noun, address, before, after } = save;
  // A colleague's verdict would come back under another name, and a pending one not at all.
  const possible = !before.pending && (before.verdict?.by ?? session.name) === session.name;
  fill(
    part("last-save"),
    span("", after.verdict ? `Saved as ${after.verdict.finding}:` : "Verdict withdrawn:"),
    el("a", { href: address }, `this ${noun}`),
    possible &&
      el("button", { id: "undo", className: "writes", onclick: () => undo(save) }, "Undo"),
  );
}

/** @param {Save} save */
async function undo({ subject, address, before, after }) {
  const status = span("", "Undoing…");
  fill(part("last-save"), status);
  const from = location.hash;
  try {
    // The node refuses it after any later change, such as the erasure of the note.
    const query = { ...subject, revision: after.revision };
    await (before.verdict
      ? call("PUT", "verdicts", query, {
          finding: before.verdict.finding,
          note: before.verdict.note,
        })
      : call("DELETE", "verdicts", query));
    status.textContent = "Undone.";
  } catch (error) {
    status.className = "failed";
    status.textContent = `The undo failed. ${error instanceof Error ? error.message : error}`;
  }
  if (from === location.hash && from !== address) {
    location.hash = address;
  } else {
    dispatchEvent(new HashChangeEvent("hashchange"));
  }
  refreshForms();
}
