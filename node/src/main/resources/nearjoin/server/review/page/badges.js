/** The small labels on a row or a heading. */

import { div, span } from "./dom.js";
import { count } from "./format.js";

/** @import { Judged, JudgedPairs } from "./types.js" */

/**
 * @param {boolean} fresh
 * @param {string} label
 */
export function newBadge(fresh, label = "new") {
  return fresh && span("badge new", label);
}

/** @param {Judged} subject */
export function verdictBadge({ verdict, pending, conflict }) {
  return verdict
    ? span(`badge ${verdict.finding}`, verdict.finding)
    : pending && span("badge unsure", conflict ? "verdicts in conflict" : "verdict not known yet");
}

/** @param {Judged} pair */
export function inheritedNote({ inherited }) {
  const source = inherited?.from === "part" ? "a cluster that had it" : "its cluster";
  return (
    inherited &&
    span("muted inherited", `${inherited.verdict?.finding ?? "not known yet"}, as ${source} `)
  );
}

/** @param {string | undefined} earlier what a verdict on another cluster says of a record */
export function earlierBadge(earlier) {
  return earlier === "pending"
    ? verdictBadge({ verdict: null, pending: true })
    : earlier && span(`badge ${earlier}`, earlier);
}

/**
 * The verdicts that some of a cluster's pairs or records have, if any.
 *
 * @param {Partial<JudgedPairs> | undefined} judged
 * @param {string} label
 */
export function pairBadges(judged, label = "Pairs:") {
  const badges = Object.entries(judged ?? {})
    .filter(([, pairs]) => pairs > 0)
    .map(([finding, pairs]) =>
      finding === "pending"
        ? span("badge unsure", `${count(pairs)} not known yet`)
        : span(`badge ${finding}`, `${count(pairs)} ${finding}`),
    );
  return badges.length > 0 && div("pairs muted", label, ...badges);
}
