/** The paired records that have an id, or else some words. */

import { call, get, hasStatus } from "./api.js";
import { newBadge } from "./badges.js";
import { div, el, eventually, failure, notice, pager, rowLink, span } from "./dom.js";
import { counted } from "./format.js";
import { NO_RECORD, START_OVER, linkTo, linkToEntityOf, place, source } from "./place.js";
import { ruleBadge } from "./rules.js";
import { session } from "./session.js";

/** @import { Page, Query, RecordName, RecordRow } from "./types.js" */
/** @import { Child } from "./dom.js" */
/** @typedef {Page<RecordRow> & {more?: boolean, linked?: RecordName[]}} Records */
/** @typedef {{page: Records, title: string, remarks: Child[]}} Found */

const PAGE_SIZE = 12;

/**
 * Opens the first record's cluster too, unless one is open.
 *
 * @returns {Promise<Child[]>}
 */
export async function lookUp() {
  const address = location.hash;
  const { from = 0, office_a, id_a, cluster } = place();
  const { page, title, remarks } = await foundFrom(Number(from));
  if (address === location.hash && page.items.length > 0 && cluster === undefined) {
    location.replace(linkToFound(page, 0));
  }
  const rows = page.items.map((row, at) =>
    rowLink(
      `found-${at}`,
      linkToFound(page, at),
      row.office === office_a && row.id === id_a && row.cluster === Number(cluster),
      div("title", span("id", row.id), ruleBadge(row.rule), newBadge(row.fresh)),
      div(
        "muted",
        `${row.office} · `,
        row.kind && span("", el("bdi", {}, row.kind), " · "),
        counted(row.partners, "partner"),
      ),
    ),
  );
  return [
    el("h2", {}, title),
    ...remarks,
    ...rows,
    pager(page, PAGE_SIZE, "from"),
    div("pager", el("a", { href: linkTo(START_OVER) }, "Back to all clusters")),
  ];
}

/**
 * The address of the nearest record that was found and is in another cluster, if there is one.
 *
 * @param {1 | -1} step
 * @param {Set<number>} passed clusters to leave out
 */
export async function besideFound(step, passed) {
  const { found = -1, cluster } = place();
  /** @type {Records | undefined} */
  let page;
  for (let at = Number(found) + step; at >= 0 && at < (page?.total ?? Infinity); at += step) {
    const offset = at - (at % PAGE_SIZE);
    page = page?.offset === offset ? page : (await foundFrom(offset)).page;
    const row = page.items[at - offset];
    if (row && row.cluster !== Number(cluster) && !passed.has(row.cluster)) {
      return linkToFound(page, at - offset);
    }
  }
  return undefined;
}

/**
 * @param {Records} page
 * @param {number} at
 */
function linkToFound({ items, offset }, at) {
  const { cluster, office, id } = items[at];
  const position = { from: offset || undefined, found: offset + at };
  return linkTo({ ...NO_RECORD, ...position, cluster, office_a: office, id_a: id });
}

/** @param {number} offset */
async function foundFrom(offset) {
  const { find = "", find_in } = place();
  const part = { ...source(), offset, limit: PAGE_SIZE };
  return (!find_in && (await byId(find, part))) || byWords(find, part);
}

/** @param {Records} unpaired what the offices say of an id that is in no pair */
function entityLinks({ linked = [] }) {
  return linked.map((it) =>
    div(
      "pager",
      el(
        "a",
        { className: "its-entity", href: linkToEntityOf(it) },
        `Open its entity at ${it.office}`,
      ),
    ),
  );
}

/**
 * @param {string} id
 * @param {Query} part
 * @returns {Promise<Found | false>}
 */
async function byId(id, part) {
  /** @type {Records} */
  const page = await get("lookup", { ...part, id });
  const href = linkTo({ ...START_OVER, find: id, find_in: "text" });
  return (
    page.total > 0 && {
      page,
      title: `${counted(page.total, "record")} with the id “${id.trim()}”`,
      remarks: [
        div("pager", el("a", { id: "find-in-text", href }, "Search the records’ text too")),
      ],
    }
  );
}

/**
 * @param {string} words
 * @param {Query} part
 * @returns {Promise<Found>}
 */
async function byWords(words, part) {
  const quoted = `“${words.trim()}”`;
  const whose = session.offices.length > 0 ? " of your offices" : "";
  const none = `No pair ${source().interim ? "so far " : ""}has a record${whose}`;
  /** @returns {Promise<Records>} with a notice on records that have this id and no pair */
  const asId = () => get("lookup", { ...part, id: words, ask: "offices" });
  let page;
  try {
    page = await search(words, part);
  } catch (error) {
    // An id need not have a word, and so may be refused as a search.
    page = await asId();
    if (page.total > 0) {
      throw error;
    }
    const remarks = [
      notice(page.notice),
      ...entityLinks(page),
      !hasStatus(error, 400) && failure(error),
    ];
    return { page, title: `${none} with the id ${quoted}`, remarks };
  }
  if (page.total > 0) {
    const title = `${page.more ? "Over " : ""}${counted(page.total, "record")} with ${quoted}`;
    return { page, title, remarks: [page.notice && notice(page.notice)] };
  }
  const asAnId = eventually(
    "",
    asId().then((found) => [
      found.notice && notice(`If you meant an id: ${found.notice}`),
      ...entityLinks(found),
    ]),
  );
  return {
    page,
    title: page.notice
      ? `${quoted} was not found at the offices that answered`
      : `${none} with ${quoted}`,
    remarks: [
      notice(page.notice ?? "Only whole words are found, and only in records that are in a pair."),
      asAnId,
    ],
  };
}

/** @type {{asked: string, page: Records} | undefined} */
let last;

/** Has the next look-up ask the offices again. Until then, opening a row does not. */
export function forgetSearch() {
  last = undefined;
}

/**
 * @param {string} words
 * @param {Query} part
 */
async function search(words, part) {
  const asked = JSON.stringify([words, part]);
  const page = last?.asked === asked ? last.page : await call("POST", "search", part, { words });
  last = { asked, page };
  return /** @type {Records} */ (page);
}
