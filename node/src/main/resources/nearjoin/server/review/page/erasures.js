/** Takes off the page what may show an erased record, where no result's digest would tell. */

import { get, poll } from "./api.js";
import { eventually, fill, notice } from "./dom.js";

/** @import { Child } from "./dom.js" */

/**
 * The node's mark from before each box's content was asked for.
 *
 * @type {WeakMap<Element, string>}
 */
const marks = new WeakMap();

/**
 * As `eventually`. It is not fetched again by itself, since each read goes into the audit trail.
 *
 * @param {string} className
 * @param {() => Promise<Child[]>} ask
 * @param {() => void} [onShown]
 */
export function untilAnErasure(className, ask, onShown) {
  const content = get("node").then(({ erasure_mark }) => {
    marks.set(box, erasure_mark);
    return ask();
  });
  /** @type {HTMLElement} */
  const box = eventually(`${className} erasable`, content, onShown);
  return box;
}

export async function dropErased() {
  for (const box of document.querySelectorAll(".erasable")) {
    const mark = marks.get(box);
    const now = mark && (await poll("node").catch(() => undefined));
    if (now && now.erasure_mark !== mark) {
      fill(box, notice("A record that was shown here may have been erased since. Ask again."));
    }
  }
}
