/** Every change to one subject's verdict, fetched when it is opened. */

import { get } from "./api.js";
import { div, el, eventually } from "./dom.js";
import { time } from "./format.js";

/** @import { Change, Query } from "./types.js" */

/** @type {Record<string, string>} */
const WITHOUT_VERDICT = {
  withdrawn: "withdrawn",
  lapsed: "lapsed, since the records changed",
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
  /** @type {{history: Change[]}} */
  const { history } = await get("verdicts", subject);
  return history
    .filter(({ kind }) => kind !== "carried")
    .map(({ kind, at, by, verdict }) => {
      const what = [
        WITHOUT_VERDICT[kind] ?? verdict?.finding ?? "no verdict",
        verdict?.note && `“${verdict.note}”`,
        verdict?.assignee && `for ${verdict.assignee}`,
      ];
      return div("", [time(at), by, what.filter(Boolean).join(", ")].filter(Boolean).join(" · "));
    });
}
