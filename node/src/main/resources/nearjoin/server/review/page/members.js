/** The two lists of a large cluster: its records, and the chosen record's partners. */

import { earlierBadge, inheritedNote, newBadge, verdictBadge } from "./badges.js";
import { el, menu, pager, rowLink, span, submitting } from "./dom.js";
import { count, counted } from "./format.js";
import { NO_PARTNER, linkTo, place } from "./place.js";

/** @import { ClusterDetail, Page, PartnerRow, Query, RecordRow } from "./types.js" */

export const LIST_SIZE = 5;

/**
 * @param {ClusterDetail} detail
 * @param {Query} pair
 */
export function memberList({ summary, members }, pair) {
  const { cluster } = summary;
  const rows = members.items.map((row, at) =>
    rowLink(
      `member-${at}`,
      linkTo({ ...NO_PARTNER, cluster, office_a: row.office, id_a: row.id }),
      row.office === pair.office_a && row.id === pair.id_a,
      ...recordCells(row),
      newBadge(row.fresh),
      earlierBadge(row.earlier),
      span("figure muted", counted(row.partners, "partner")),
    ),
  );
  /** @param {Query} changes */
  const narrow = (changes) => (location.hash = linkTo({ members_from: undefined, ...changes }));
  const offices = Object.entries(summary.offices).map(([name, records]) => [
    name,
    `${name} (${count(records)})`,
  ]);
  const id = el("input", {
    id: "member-id",
    type: "search",
    defaultValue: place().member_id ?? "",
    autocomplete: "off",
    placeholder: "Jump to an id",
    ariaLabel: "Jump to an id",
  });
  const tools = el(
    "form",
    { className: "tools", onsubmit: submitting(() => narrow({ member_id: id.value.trim() })) },
    el("h3", {}, "Records"),
    menu(
      "member-office",
      [["", "All offices"], ...offices],
      place().member_office,
      (member_office) => narrow({ member_office }),
    ),
    id,
  );
  return [
    tools,
    ...rows,
    rows.length === 0 && el("p", { className: "row muted" }, "No such record here."),
    pager(members, LIST_SIZE, "members_from"),
  ];
}

/**
 * @param {number} cluster
 * @param {Page<PartnerRow>} partners
 * @param {Query} pair
 */
export function partnerList(cluster, partners, pair) {
  const rows = partners.items.map(({ record, jaccard, ...judged }, at) =>
    rowLink(
      `partner-${at}`,
      linkTo({ ...pair, cluster, office_b: record.office, id_b: record.id }),
      record.office === pair.office_b && record.id === pair.id_b,
      ...recordCells(record),
      verdictBadge(judged),
      inheritedNote(judged),
      span("figure", jaccard.toFixed(4)),
    ),
  );
  return [
    el("div", { className: "tools" }, el("h3", {}, `Partners of ${pair.id_a}`)),
    ...rows,
    pager(partners, LIST_SIZE, "partners_from"),
  ];
}

/** @param {RecordRow} record */
function recordCells(record) {
  return [span("muted", record.office), span("id", record.id)];
}
