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
  const select = menu("assign", choices, assignee ?? "", (name, byKeys) =>
    byKeys ? choose(name) : save(name),
  );
  const onclick = () => save(select.value);
  const button = el("button", { id: "assign-save", hidden: true, onclick }, "Save assignee");
  const form = span("figure", select, button);
  /** @type {(name: string) => Draft} */
  const draftOf = (name) => ({
    finding: inWords(name),
    note: "",
    seen: null,
    address: location.hash,
  });
  /** @type {(name: string) => void} */
  const choose = (name) => {
    button.hidden = name === (assignee ?? "");
    if (button.hidden) {
      drafts.delete(key);
    } else {
      drafts.set(key, { ...draftOf(name), form });
    }
    showUnsaved();
  };
  /** @type {(name: string) => Promise<void>} */
  const save = async (name) => {
    button.hidden = true;
    const draft = { ...draftOf(name), saving: true };
    drafts.set(key, draft);
    try {
      await call("PUT", "assignments", subject, { assignee: name });
      // What was chosen during the save stays a draft.
      if (drafts.get(key) === draft) {
        drafts.delete(key);
      }
      onAssigned();
    } catch (error) {
      const outcome = mayHaveTakenEffect(error) ? "may not be" : "is not";
      draft.failure = `An assignment ${outcome} saved. ${error instanceof Error ? error.message : error}`;
      draft.saving = false;
      drafts.set(key, draft);
      button.hidden = true;
      select.value = assignee ?? "";
    }
    showUnsaved();
  };
  const left = drafts.get(key);
  const chosen = choices.find(([name]) => inWords(name) === left?.finding);
  if (left && chosen && !left.saving && !left.failure) {
    select.value = chosen[0];
    choose(chosen[0]);
  }
  select.ariaLabel = "Assignee";
  return form;
}

/** @param {string} name empty for nobody */
function inWords(name) {
  return `assign to ${name || "nobody"}`;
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
