/** Builds elements. Strings only ever become text nodes, so no record can become markup. */

import { count } from "./format.js";
import { linkTo } from "./place.js";

/** @import { Page } from "./types.js" */
/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  fill(element, ...children);
  return element;
}

/**
 * @param {Element} parent
 * @param {Child[]} children
 */
export function fill(parent, ...children) {
  parent.replaceChildren(...children.flatMap((child) => (child ? [child] : [])));
}

/**
 * @param {string} className
 * @param {Child[]} children
 */
export function div(className, ...children) {
  return el("div", { className }, ...children);
}

/**
 * @param {string} className
 * @param {Child[]} children
 */
export function span(className, ...children) {
  return el("span", { className }, ...children);
}

/** @param {Child[]} children */
export function notice(...children) {
  return el("p", { className: "notice", role: "status" }, ...children);
}

/** @param {unknown} error */
export function failure(error) {
  return el(
    "p",
    { className: "notice failed", role: "alert" },
    error instanceof Error ? error.message : String(error),
  );
}

/**
 * A box that is filled when its content arrives, or says why it did not.
 *
 * @param {string} className
 * @param {Promise<Child[]>} content
 */
export function eventually(className, content) {
  const box = div(className, el("p", { className: "waiting" }, "Loading…"));
  content.then(
    (children) => fill(box, ...children),
    (error) => fill(box, failure(error)),
  );
  return box;
}

/**
 * A row of a list that leads somewhere.
 *
 * @param {string} href
 * @param {boolean} chosen
 * @param {Child[]} children
 */
export function rowLink(href, chosen, ...children) {
  return el("a", { className: "row", href, ariaCurrent: String(chosen) }, ...children);
}

/**
 * @param {Page<unknown>} page
 * @param {number} size how many items a page holds
 * @param {string} parameter where the address keeps this list's offset
 */
export function pager({ offset, total, items }, size, parameter) {
  const end = offset + items.length;
  /** @type {(label: string, to: number, possible: boolean) => HTMLElement} */
  const step = (label, to, possible) =>
    possible ? el("a", { href: linkTo({ [parameter]: to }) }, label) : span("muted", label);
  return (
    (offset > 0 || end < total) &&
    div(
      "pager",
      span("muted", `${count(Math.min(offset + 1, end))}–${count(end)} of ${count(total)}`),
      step("Previous", Math.max(0, offset - size), offset > 0),
      step("Next", offset + size, end < total),
    )
  );
}
