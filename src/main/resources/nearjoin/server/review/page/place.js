/** What is on show lives in the address, so that every view can be bookmarked and passed on. */

import { encode } from "./api.js";

/** @import { Query } from "./types.js" */

/** @returns {Record<string, string | undefined>} */
export function place() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** @param {Query} changes */
export function linkTo(changes) {
  return `#${encode({ ...place(), ...changes })}`;
}

/**
 * Changes the address without showing another view.
 *
 * @param {Query} changes
 */
export function amend(changes) {
  history.replaceState(null, "", linkTo(changes));
}

/** The changes that drop the chosen partner. */
export const NO_PARTNER = { office_b: undefined, id_b: undefined, partners_from: undefined };

/** The changes that drop all that was chosen within a cluster. */
export const NO_RECORD = {
  ...NO_PARTNER,
  office_a: undefined,
  id_a: undefined,
  members_from: undefined,
};

/** The filters in force, as the API takes them. */
export function filters() {
  const { office, kind, min_percent } = place();
  return { office, kind, min_percent };
}
