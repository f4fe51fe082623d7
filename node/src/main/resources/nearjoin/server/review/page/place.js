/** What is on show lives in the address, so that every view can be bookmarked and passed on. */

import { encode } from "./api.js";

/** @import { Query, RecordName } from "./types.js" */

/** @returns {Record<string, string | undefined>} */
export function place() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** @param {Query} changes */
export function linkTo(changes) {
  return `#${encode({ ...place(), ...changes })}`;
}

/**
 * If it is the address on show, that is read again: an office that was absent may answer now.
 *
 * @param {string} address
 */
export function visit(address) {
  const before = location.hash;
  location.hash = address;
  if (location.hash === before) {
    dispatchEvent(new HashChangeEvent("hashchange"));
  }
}

/**
 * Changes the address without showing another view.
 *
 * @param {Query} changes
 */
export function amend(changes) {
  history.replaceState(history.state, "", linkTo(changes));
}

/** The changes that drop the chosen partner. */
export const NO_PARTNER = { office_b: undefined, id_b: undefined, partners_from: undefined };

/** The changes that drop all that was chosen within a cluster. */
export const NO_RECORD = {
  ...NO_PARTNER,
  office_a: undefined,
  id_a: undefined,
  past: undefined,
  members_from: undefined,
  member_office: undefined,
  member_id: undefined,
};

/** The changes that go back to the top of the list of clusters. */
export const START_OVER = {
  ...NO_RECORD,
  cluster: undefined,
  from: undefined,
  find: undefined,
  find_in: undefined,
  found: undefined,
};

/** The changes that go back to the top of the list of entities. */
export const NO_ENTITY = {
  entities: undefined,
  entities_from: undefined,
  entity: undefined,
  entity_from: undefined,
  of_office: undefined,
  of_id: undefined,
};

/** The result on show, as the API names it. The digest fixes what a cluster's number means. */
export function source() {
  const { run, interim, digest } = place();
  return { run, interim, digest };
}

/**
 * Leads to the clusters that pass this filter, and no other filter that is in force.
 *
 * @param {Query} filter
 */
export function linkToClusters(filter) {
  return `#${encode({ ...source(), ...filter })}`;
}

/**
 * @param {RecordName} one
 * @param {RecordName} other
 * @param {string} [under] a rule
 */
export function linkToComparison(one, other, under) {
  return linkTo({
    view: "compare",
    one_office: one.office,
    one_id: one.id,
    other_office: other.office,
    other_id: other.id,
    under,
  });
}

/** @param {RecordName} record */
export function linkToEntityOf({ office, id }) {
  return linkTo({ ...NO_ENTITY, view: "entities", of_office: office, of_id: id });
}

/**
 * The same view and filters on another result, or without one on the latest complete run.
 *
 * @param {Query} result
 */
export function linkToResult({ run, interim }) {
  const { find, find_in, state } = place();
  return linkTo({
    ...START_OVER,
    run,
    interim,
    digest: undefined,
    find,
    find_in,
    // An interim result has only confirmed findings.
    state: interim ? undefined : state,
    finding: undefined,
    findings_from: undefined,
  });
}

/** The filters that single pairs pass or fail. */
export function pairFilters() {
  const { rule, office, kind, min_percent, below_percent } = place();
  return { rule, office, kind, min_percent, below_percent };
}

/** All the filters in force, as the API takes them. */
export function filters() {
  const { show, verdict, assignee, min_size, max_size } = place();
  return { ...pairFilters(), show, verdict, assignee, min_size, max_size };
}
