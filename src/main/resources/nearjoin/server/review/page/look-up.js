/** The paired records that have an id, or else some words. */

import { call, get, hasStatus } from "./api.js";
import { newBadge } from "./badges.js";
import { div, el, eventually, failure, notice, pager, rowLink, span } from "./dom.js";
import { counted } from "./format.js";
import { NO_RECORD, START_OVER, linkTo, place, source } from "./place.js";
import { ruleBadge } from "./rules.js";

/** @import { Page, Query, RecordRow } from "./types.js" */
/** @import { Child } from "./dom.js" */
/** @typedef {Page<RecordRow> & {more?: boolean}} Records */
/** @typedef {{page: Records, title: string, remarks: Child[]}} Found */

/**
 * Opens the first record's cluster too, unless one is open.
 *
 * @param {number} limit
 * @returns {Promise<Child[]>}
 */
export async function lookUp(limit) {
  const address = location.hash;
  const { find = "", find_in, from, office_a, id_a, cluster } = place();
  const part = { ...source(), offset: from, limit };
  const { page, title, remarks } =
    (!find_in && (await byId(find, part))) || (await byWords(find, part));
  /** @param {RecordRow} row */
  const link = (row) =>
    linkTo({ ...NO_RECORD, cluster: row.cluster, office_a: row.office, id_a: row.id });
  if (address === location.hash && page.items.length > 0 && cluster === undefined) {
    location.replace(link(page.items[0]));
  }
  const rows = page.items.map((row, at) =>
    rowLink(
      `found-${at}`,
      link(row),
      row.office === office_a && row.id === id_a && row.cluster === Number(cluster),
      div("title", span("id", row.id), ruleBadge(row.rule), newBadge(row.fresh)),
      div(
        "muted",
        [row.office, row.kind, counted(row.partners, "partner")].filter(Boolean).join(" · "),
      ),
    ),
  );
  return [
    el("h2", {}, title),
    ...remarks,
    ...rows,
    pager(page, limit, "from"),
    div("pager", el("a", { href: linkTo(START_OVER) }, "Back to all clusters")),
  ];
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
  const none = source().interim ? "No pair so far has a record" : "No pair has a record";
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
    const remarks = [notice(page.notice), !hasStatus(error, 400) && failure(error)];
    return { page, title: `${none} with the id ${quoted}`, remarks };
  }
  if (page.total > 0) {
    const title = `${page.more ? "Over " : ""}${counted(page.total, "record")} with ${quoted}`;
    return { page, title, remarks: [page.notice && notice(page.notice)] };
  }
  const asAnId = eventually(
    "",
    asId().then((found) => [notice(found.notice)]),
  );
  return {
    page,
    title: page.notice
      ? `${quoted} was not found at the offices that answered`
      : `${none} with ${quoted}`,
    remarks: [notice(page.notice ?? "Only whole words are found."), asAnId],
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
