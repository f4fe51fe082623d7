/** Every change to one subject's verdict, fetched when it is opened. */

import { call, get } from "./api.js";
import { div, el, eventually, failure, fill } from "./dom.js";
import { time } from "./format.js";
import { restart, session } from "./session.js";

/** @import { Change, Query } from "./types.js" */

/** @type {Record<string, string>} */
const WITHOUT_VERDICT = {
  withdrawn: "withdrawn",
  lapsed: "lapsed, since the records or the rules changed",
  notes_erased: "notes erased",
};

/** @param {Query} subject */
export function historyOf(subject) {
  const details = el("details", {}, el("summary", {}, "History"));
  details.addEventListener("toggle", () => details.append(eventually("history", lines(subject))), {
    once: true,
  });
  return details;
}

/** @param {Query} subject */
async function lines(subject) {
  /** @type {{history: Change[], parts?: {records: number, history: Change[]}[]}} */
  const { history, parts = [] } = await get("verdicts", subject);
  const changes = [
    ...changeLines(history),
    ...parts.flatMap((part) => [
      div("label", `Before it grew, for ${part.records} of its records:`),
      ...changeLines(part.history),
    ]),
  ];
  const all = [...history, ...parts.flatMap((part) => part.history)];
  const erasable = all.some(({ verdict }) => verdict?.note) && session.role === "admin";
  return [...changes, changes.length === 0 && "Nothing yet.", erasable && eraser(subject)];
}

/** @param {Change[]} history */
function changeLines(history) {
  return history
    .filter(({ kind }) => kind !== "carried")
    .map((change) => {
      const { at, by, run } = change;
      return div("", [time(at), `run ${run}`, by, describe(change)].filter(Boolean).join(" · "));
    });
}

/** @param {Change} change */
function describe({ kind, verdict }) {
  if (kind === "assigned") {
    // One that is made on a verdict repeats that verdict's note.
    const note = verdict?.note && !verdict.finding ? `, “${verdict.note}”` : "";
    return verdict?.assignee ? `assigned to ${verdict.assignee}${note}` : "no longer assigned";
  }
  // Releases up to 0.4.0 stored an assignment as a verdict.
  const words = [
    verdict?.finding ?? "no verdict",
    verdict?.note && `“${verdict.note}”`,
    verdict?.assignee && `for ${verdict.assignee}`,
  ];
  return WITHOUT_VERDICT[kind] ?? words.filter(Boolean).join(", ");
}

/** @param {Query} subject */
function eraser(subject) {
  const box = div("");
  const erase = () =>
    confirm("Erase every note in this history? This cannot be undone.") &&
    call("DELETE", "notes", subject).then(restart, (error) => fill(box, failure(error)));
  fill(box, el("button", { type: "button", className: "erase", onclick: erase }, "Erase notes"));
  return box;
}
