/** Whom a cluster is assigned to, and the note that came with that. */

import { call, mayHaveTakenEffect } from "./api.js";
import { el, menu, notice, span } from "./dom.js";
import { drafts, showUnsaved } from "./drafts.js";
import { time } from "./format.js";
import { historyOf } from "./history.js";

/** @import { Draft } from "./drafts.js" */
/** @import { ClusterRow, Query } from "./types.js" */

/**
 * @param {Query} subject
 * @param {string | null} assignee
 * @param {string[]} auditors
 * @param {() => void} onAssigned
 */
export function assigneeMenu(subject, assignee, auditors, onAssigned) {
  const key = JSON.stringify({ assigning: subject });
  const choices = [["", "Not assigned"], ...auditors.map((name) => [name, `Assigned to ${name}`])];
  // Any letter or arrow key changes a menu's choice, and may have been meant for the page.
  const select = menu("assign", choices, assignee ?? "", (name, byKeys) => {
    if (byKeys) {
      button.hidden = name === (assignee ?? "");
    } else {
      save(name);
    }
  });
  const onclick = () => save(select.value);
  const button = el("button", { id: "assign-save", hidden: true, onclick }, "Save assignee");
  /** @type {(name: string) => Promise<void>} */
  const save = async (name) => {
    button.hidden = true;
    const finding = `assign to ${name || "nobody"}`;
    /** @type {Draft} */
    const draft = { finding, note: "", seen: null, address: location.hash, saving: true };
    drafts.set(key, draft);
    try {
      await call("PUT", "assignments", subject, { assignee: name || null });
      drafts.delete(key);
      onAssigned();
    } catch (error) {
      const outcome = mayHaveTakenEffect(error) ? "may not be" : "is not";
      draft.failure = `An assignment ${outcome} saved. ${error instanceof Error ? error.message : error}`;
      draft.saving = false;
      select.value = assignee ?? "";
    }
    showUnsaved();
  };
  select.ariaLabel = "Assignee";
  return span("figure", select, button);
}

/**
 * @param {Query} subject
 * @param {ClusterRow} cluster
 */
export function assignmentNote(subject, { assignee, assignment }) {
  return (
    assignment &&
    notice(
      `${assignment.by} assigned it to ${assignee} on ${time(assignment.at)}: “${assignment.note}” `,
      historyOf(subject),
    )
  );
}
