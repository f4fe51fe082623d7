/** Links to another result. They outlast a change of filters, so they follow the address. */

import { el } from "./dom.js";
import { linkToResult } from "./place.js";

/** @import { Query } from "./types.js" */

/** @type {WeakMap<Element, Query>} */
const targets = new WeakMap();

/**
 * @param {Query} result
 * @param {string} label
 */
export function resultLink(result, label = "Open it") {
  const link = el("a", { href: linkToResult(result) }, label);
  targets.set(link, result);
  return link;
}

export function latestRunLink() {
  return resultLink({}, "Open the latest complete run");
}

addEventListener("hashchange", () => {
  for (const link of document.links) {
    const result = targets.get(link);
    if (result) {
      link.href = linkToResult(result);
    }
  }
});
