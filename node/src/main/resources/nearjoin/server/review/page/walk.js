/** Where the keys lead: through a cluster's pairs, and from one cluster to the next. */

import { get } from "./api.js";
import { besideFound } from "./look-up.js";
import { LIST_SIZE } from "./members.js";
import { START_OVER, filters, linkTo, place, source } from "./place.js";

/** @import { ClusterDetail, ClusterRow, Page, PartnerRow, Query, RecordRow } from "./types.js" */

/** How many records or partners are fetched at once in the search for an open pair. */
const STRIDE = 200;

/**
 * For each list, the clusters that were judged from it, which may since have left it.
 *
 * @type {Map<string, Set<number>>}
 */
const judged = new Map();

/** The set for the list that is on show. */
export function judgedInList() {
  const list = JSON.stringify([source(), filters(), place().find]);
  const clusters = judged.get(list) ?? new Set();
  judged.set(list, clusters);
  return clusters;
}

/** The address of the selected cluster after the open one, if there is one. */
export async function afterCluster() {
  if (place().find) {
    return besideFound(1, judgedInList());
  }
  const page = await clustersFrom(Number(place().cluster ?? 0) + 1);
  return linkToCluster(page.items[0]?.cluster);
}

export async function beforeCluster() {
  const { cluster, past } = place();
  if (past) {
    return linkTo({ past: undefined });
  } else if (place().find) {
    return besideFound(-1, new Set());
  }
  const open = Number(cluster ?? 0);
  const { previous_from = 0 } = await clustersFrom(open);
  return linkToCluster(Math.max(previous_from, ...[...judgedInList()].filter((it) => it < open)));
}

/**
 * An address with no pair on show, so that a further key cannot replace the verdict just given.
 *
 * @param {"last" | "failed"} why
 */
export function pastCluster(why) {
  return linkTo({ past: why });
}

/**
 * The address of the open cluster's next pair that has no verdict: among the same record's later
 * partners, or else from the records on show on, or else anywhere.
 *
 * @param {Query} pair the one on show
 */
export async function afterPair(pair) {
  const start = { office: String(pair.office_a), id: String(pair.id_a) };
  const partner = { office: String(pair.office_b), id: String(pair.id_b) };
  const own = await openPairOf(start, pair.rule, partner);
  if (own) {
    return linkTo(own);
  }
  const { members_from = 0, member_office, member_id } = place();
  const everyone = { member_office: undefined, member_id: undefined };
  return (
    (await openPairFrom(Number(members_from), { member_office, member_id }, pair.rule)) ??
    (members_from || member_office || member_id ? openPairFrom(0, everyone, pair.rule) : undefined)
  );
}

/**
 * @param {number} first a place in the open cluster's list of records
 * @param {Query} narrowing of that list
 * @param {Query[string]} rule
 */
async function openPairFrom(first, narrowing, rule) {
  const { cluster } = place();
  for (let offset = first, total = Infinity; offset < total; offset += STRIDE) {
    const query = { ...source(), ...narrowing, offset, limit: STRIDE };
    /** @type {ClusterDetail} */
    const { members } = await get(`clusters/${cluster}`, query);
    total = members.total;
    for (const [at, member] of members.items.entries()) {
      const found = await openPairOf(member, rule);
      if (found) {
        return linkTo({ ...found, ...narrowing, members_from: pageOf(offset + at) });
      }
    }
  }
  return undefined;
}

/** @typedef {Pick<RecordRow, "office" | "id">} Name */

/**
 * @param {Name} record
 * @param {Query[string]} rule
 * @param {Name} [after] only partners that are listed after this one count
 * @returns {Promise<Query | undefined>}
 */
async function openPairOf({ office, id }, rule, after) {
  let ahead = after;
  for (let offset = 0, total = Infinity; offset < total; offset += STRIDE) {
    /** @type {Page<PartnerRow>} */
    const page = await get("partners", { ...source(), office, id, rule, offset, limit: STRIDE });
    total = page.total;
    for (const [at, { record, verdict, pending }] of page.items.entries()) {
      if (ahead) {
        ahead = isSame(record, ahead) ? undefined : ahead;
      } else if (!verdict && !pending) {
        const partners_from = pageOf(offset + at);
        return {
          office_a: office,
          id_a: id,
          office_b: record.office,
          id_b: record.id,
          partners_from,
        };
      }
    }
  }
  return undefined;
}

/**
 * @param {Name} one
 * @param {Name} other
 */
function isSame(one, other) {
  return one.office === other.office && one.id === other.id;
}

/** @param {number} place in a list of records or partners */
function pageOf(place) {
  return place - (place % LIST_SIZE) || undefined;
}

/**
 * @param {number} from
 * @returns {Promise<Page<ClusterRow>>}
 */
function clustersFrom(from) {
  return get("clusters", { ...source(), ...filters(), limit: 1, from });
}

/**
 * Turns the list's page if need be.
 *
 * @param {number | undefined} cluster
 */
function linkToCluster(cluster) {
  const from = document.getElementById(`cluster-${cluster}`) ? place().from : cluster;
  return cluster ? linkTo({ ...START_OVER, cluster, from }) : undefined;
}
