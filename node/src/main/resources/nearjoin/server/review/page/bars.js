/** Bar charts made of plain elements. Every bar carries its exact figure as text. */

import { div, el, span } from "./dom.js";

/**
 * @typedef {object} Bar
 * @property {Node | string} label
 * @property {number[]} values the parts of the bar, from the left
 * @property {string} text
 */

/**
 * @typedef {object} Scale
 * @property {number} [limit] where to draw a line, if it fits the chart
 * @property {number} [longest] longer bars are cut off
 */

/**
 * @param {string} title
 * @param {Node | string} caption
 * @param {Bar[]} bars
 * @param {Scale} scale
 */
export function chart(title, caption, bars, { limit = Infinity, longest = Infinity } = {}) {
  const top = Math.min(longest, Math.max(0, ...bars.map(total))) || 1;
  // A far-off line would flatten every bar.
  const line = limit <= 3 * top;
  const full = line ? Math.max(top, 1.1 * limit) : top;
  /** @type {(className: string, value: number) => HTMLElement} */
  const reaching = (className, value) => {
    const shape = div(className);
    shape.style.width = `${(100 * Math.min(value, full)) / full}%`;
    return shape;
  };
  const rows = bars.flatMap((bar) => {
    const look = `${total(bar) > limit ? " over" : ""}${total(bar) > full ? " cut" : ""}`;
    const parts = bar.values.map(
      (value, at) => value > 0 && reaching(`bar part-${at}${look}`, value),
    );
    return [
      span("name", bar.label),
      div("track", ...parts, line && reaching("limit", limit)),
      span("figure", bar.text),
    ];
  });
  return [
    div("heading", el("h2", {}, title), span("muted", caption, line && "; the line is 10%")),
    div("bars", ...rows),
  ];
}

/** @param {Bar} bar */
export function total({ values }) {
  return values.reduce((sum, value) => sum + value, 0);
}
