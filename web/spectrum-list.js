// The list of searched spectra, each with its verdict. It can be sorted and filtered.

import { byId, grouped, html, markCurrent } from "./dom.js";
import { bestHitOf, isConfident, labelOf, tallyOf } from "./verdict.js";

/** The same in every spectrum's id, and wider than the list. */
const THERMO_PREFIX = "controllerType=0 controllerNumber=1 ";
/** A whole run has too many spectra to draw. So many more come whenever the list is scrolled to its end. */
const ITEMS_AT_ONCE = 200;

const peptideOf = (result) => bestHitOf(result)?.peptide ?? "";
const scoreOf = (result) => bestHitOf(result)?.score ?? 0;
const marginOf = (result) => result.assessment?.target?.margin ?? 0;
const ORDERS = {
  file: () => 0,
  confidence: (a, b) => isConfident(b) - isConfident(a) || marginOf(b) - marginOf(a) || scoreOf(b) - scoreOf(a),
  score: (a, b) => scoreOf(b) - scoreOf(a),
  peptide: (a, b) => isConfident(b) - isConfident(a) || peptideOf(a).localeCompare(peptideOf(b)),
  precursor: (a, b) => a.spectrum.precursor_mz - b.spectrum.precursor_mz,
};

export class SpectrumList {
  results = [];
  chosen = null;
  #drawn = [];
  #mostDrawn = ITEMS_AT_ONCE;
  #onChoice;

  constructor(onChoice) {
    const list = byId("spectra");
    this.#onChoice = onChoice;
    byId("list-controls").oninput = () => this.#drawFromTop();
    byId("list-controls").onsubmit = (event) => event.preventDefault();
    list.onscroll = () => {
      if (this.#drawn.length < this.#mostDrawn || list.scrollHeight - list.scrollTop > 3 * list.clientHeight) return;
      this.#mostDrawn += ITEMS_AT_ONCE;
      this.draw();
    };
    list.onkeydown = (event) => {
      const next = { ArrowDown: event.target.nextElementSibling, ArrowUp: event.target.previousElementSibling }[event.key];
      if (!next) return;
      event.preventDefault();
      next.focus();
      this.choose(this.#drawn[[...list.children].indexOf(next)], "arrow");
    };
  }

  /** `results` may grow. */
  show(results) {
    this.results = results;
    this.chosen = null;
    this.#drawFromTop();
  }

  /** The first match, or else the best score. */
  chooseBest() {
    const first = this.results.slice(0, ITEMS_AT_ONCE);
    this.choose(first.find(isConfident) ?? first.sort(ORDERS.score)[0]);
    const list = byId("spectra");
    list.scrollTop = (list.querySelector("[aria-current=true]")?.offsetTop ?? 0) - list.clientHeight / 2;
  }

  /** `by` is "arrow" or "pointer" if the user chose it so. */
  choose(result, by) {
    this.chosen = result;
    this.#markChosen();
    this.#onChoice(result, by);
  }

  draw() {
    const [list, shown] = [byId("spectra"), this.#shown()];
    const focused = this.#drawn[[...list.children].indexOf(document.activeElement)];
    const wanted = shown.slice(0, this.#mostDrawn);
    // An item that stays keeps its element, so that a click during a search is not lost.
    wanted.forEach((result, i) => {
      const item = this.#itemOf(result);
      if (i >= this.#drawn.length) list.append(item);
      else if (this.#drawn[i] !== result || list.children[i].textContent !== item.textContent) list.children[i].replaceWith(item);
    });
    while (list.children.length > wanted.length) list.lastChild.remove();
    this.#drawn = wanted;
    this.#markChosen();
    list.children[wanted.indexOf(focused)]?.focus({ preventScroll: true });
    const listed = shown.length < this.results.length ? ` The filter leaves ${grouped(shown.length)}.` : "";
    byId("counts").textContent = tallyOf(this.results) + listed;
  }

  #drawFromTop() {
    this.#mostDrawn = ITEMS_AT_ONCE;
    this.draw();
    byId("spectra").scrollTop = 0;
  }

  /** The list is one stop for the tab key, and the arrow keys move within it. */
  #markChosen() {
    const place = this.#drawn.indexOf(this.chosen);
    markCurrent(byId("spectra"), place);
    [...byId("spectra").children].forEach((item, i) => (item.tabIndex = i === Math.max(0, place) ? 0 : -1));
  }

  #shown() {
    const { text, order, confident } = Object.fromEntries(new FormData(byId("list-controls")));
    const wanted = text.trim().toLowerCase();
    const textOf = (result) => [result.spectrum.id, peptideOf(result), bestHitOf(result)?.lab].join("\n");
    return this.results
      .filter((result) => (!confident || isConfident(result)) && (!wanted || textOf(result).toLowerCase().includes(wanted)))
      .sort(ORDERS[order]);
  }

  #itemOf(result) {
    const item = html("button", { title: result.spectrum.id },
      isConfident(result) ? html("span", {}, peptideOf(result), result.qValues?.identified ? "" : " ?") : html("span", { class: "minor" }, labelOf(result)),
      html("span", { class: result.qValues?.identified ? "strong" : "minor" }, bestHitOf(result)?.score.toFixed(3) ?? ""),
      html("span", { class: "minor" }, result.spectrum.id.replace(THERMO_PREFIX, "")),
      html("span", { class: "partial" }, result.answer.status === "partial" ? "partial" : ""),
    );
    item.onclick = ({ detail }) => this.choose(result, detail > 0 ? "pointer" : undefined);
    return item;
  }
}
