// The list of searched spectra, each with its verdict. It can be sorted, filtered and downloaded.

import { byId, grouped, html } from "./dom.js";
import { downloadTable } from "./download.js";
import { bestHitOf, isConfident, labelOf } from "./verdict.js";

/** The same in every spectrum's id, and wider than the list. */
const THERMO_PREFIX = "controllerType=0 controllerNumber=1 ";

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
  #chosen = null;
  #onChoice;

  constructor(onChoice) {
    this.#onChoice = onChoice;
    byId("list-controls").oninput = () => this.draw();
    byId("list-controls").onsubmit = (event) => event.preventDefault();
    byId("download-table").onclick = () => downloadTable(this.#shown(), this.results);
  }

  clear() {
    this.results = [];
    this.#chosen = null;
    this.draw();
  }

  chooseBest() {
    this.choose([...this.results].sort(ORDERS.confidence)[0]);
    const list = byId("spectra");
    list.scrollTop = (list.querySelector("[aria-current=true]")?.offsetTop ?? 0) - list.clientHeight / 2;
  }

  choose(result) {
    this.#chosen = result;
    const shown = this.#shown();
    [...byId("spectra").children].forEach((item, i) => item.setAttribute("aria-current", shown[i] === result));
    this.#onChoice(result);
  }

  draw() {
    const shown = this.#shown();
    byId("spectra").replaceChildren(...shown.map((result) => this.#itemOf(result)));
    const count = (test) => grouped(this.results.filter(test).length);
    const identified = this.results.some((result) => result.qValues?.identified)
      ? `, ${count((result) => result.qValues?.identified)} identified at 1% FDR`
      : "";
    byId("counts").textContent = `${count(isConfident)} confident${identified}; ${grouped(shown.length)} shown.`;
  }

  #shown() {
    const { text, order, confident } = Object.fromEntries(new FormData(byId("list-controls")));
    const wanted = text.trim().toLowerCase();
    const textOf = (result) => [result.spectrum.id, peptideOf(result), bestHitOf(result)?.lab].join("\n");
    return this.results
      .filter((result) => (!confident || isConfident(result)) && textOf(result).toLowerCase().includes(wanted))
      .sort(ORDERS[order]);
  }

  #itemOf(result) {
    const item = html("button", { title: result.spectrum.id, "aria-current": result === this.#chosen },
      isConfident(result) ? html("span", {}, peptideOf(result)) : html("span", { class: "minor" }, labelOf(result)),
      html("span", { class: isConfident(result) ? "strong" : "minor" }, bestHitOf(result)?.score.toFixed(3) ?? ""),
      html("span", { class: "minor" }, result.spectrum.id.replace(THERMO_PREFIX, "")),
      html("span", { class: "partial" }, result.answer.status === "partial" ? "partial" : ""),
    );
    item.onclick = () => this.choose(result);
    return item;
  }
}
