/** The small labels on a row or a heading. */

import { span } from "./dom.js";

/** @import { Judged } from "./types.js" */

/**
 * @param {boolean} fresh
 * @param {string} label
 */
export function newBadge(fresh, label = "new") {
  return fresh && span("badge new", label);
}

/** @param {Judged} subject */
export function verdictBadge({ verdict, pending }) {
  return verdict
    ? span(`badge ${verdict.finding}`, verdict.finding)
    : pending && span("badge unsure", "verdict not known yet");
}
