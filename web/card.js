// A card that shows one further question about a run, until it is closed.

import { counted, grouped, html } from "./dom.js";
import { gapsOf } from "./lookup.js";

/** @import { RunCoverage } from "./run-coverage.js" */

/** @type {WeakMap<HTMLElement, AbortController>} */
const shown = new WeakMap();

/**
 * It also stops the card's work.
 * @param {HTMLElement} card
 */
export function closeCard(card) {
  shown.get(card)?.abort();
  card.hidden = true;
}

/**
 * Shows what `work` makes, in place of what the card had. It fails only with words in the card.
 * @param {HTMLElement} card
 * @param {string} title
 * @param {(progress: HTMLElement, closed: AbortSignal) => Promise<(Node | string)[]>} work
 */
export async function fillCard(card, title, work) {
  closeCard(card);
  const [closed, close, outcome] = [new AbortController(), html("button", { class: "link" }, "Close"), html("div", { role: "status" })];
  shown.set(card, closed);
  close.onclick = () => closeCard(card);
  card.replaceChildren(html("div", { class: "heading" }, html("h2", {}, title), close), outcome);
  card.hidden = false;
  card.scrollIntoView({ block: "nearest" });
  try {
    outcome.replaceChildren(...(await work(outcome, closed.signal)));
  } catch (error) {
    outcome.replaceChildren(html("p", { class: "warning" }, error instanceof Error ? error.message : String(error)));
  }
}

/**
 * In sentences, some of which may be empty.
 * @param {RunCoverage} coverage
 */
export const describeCoverage = ({ spectra, isComplete, covered, missing, hasStaleMembers, declined }) => [
  spectra > 0 ? `${isComplete ? "Complete" : "Partial"}: ${grouped(covered.size)} of ${counted(covered.size + missing.size, "lab")}.` : "",
  gapsOf([...missing].map(([lab, { why }]) => [lab, why]), hasStaleMembers),
  ...[...declined.values()].map(({ detail }) => detail),
];
