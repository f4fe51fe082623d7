/** Sees to it that no notice lies outside the window when it appears. */

import { part } from "./dom.js";

/** Those about the whole page stick to the top. Any other is scrolled to. */
export function keepNoticesInView() {
  const sticky = part("notices");
  new ResizeObserver(() =>
    document.documentElement.style.setProperty("--notices-height", `${sticky.offsetHeight}px`),
  ).observe(sticky);
  new MutationObserver(revealFirstNotice).observe(part("view"), { childList: true, subtree: true });
}

/** How far down the sticking notices cover the window. */
export function coveredTop() {
  return Math.max(0, part("notices").getBoundingClientRect().bottom);
}

/** @param {MutationRecord[]} changes */
function revealFirstNotice(changes) {
  changes
    .flatMap(({ addedNodes }) => [...addedNodes])
    .filter((node) => node instanceof Element)
    .map((added) => (added.matches(".notice") ? added : added.querySelector(".notice")))
    .find((notice) => notice?.isConnected)
    ?.scrollIntoView({ block: "nearest" });
}
