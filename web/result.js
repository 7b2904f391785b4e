// One query's result: its ranked hits, and the plot of the chosen one.

import { contextOf, filterNote, inWords } from "./context.js";
import { byId, html, markCurrent } from "./dom.js";
import { downloadPlot } from "./download.js";
import { compositionOf, peaksOf } from "./gateway.js";
import { annotate, ionsOf, residuesOf } from "./ions.js";
import { labWith, offerLookup } from "./lookup.js";
import { Plot, showSequence } from "./plot.js";
import { bestPlaceOf, gapOf, isConfident, verdictOf } from "./verdict.js";

const ISOTOPE_STEP = 1.00335;

const plot = new Plot(byId("plot"));
const rows = byId("hits").tBodies[0];
/** Labs ration their peaks, so each hit's are asked for once. */
const libraryPeaks = new WeakMap();
/** The result on show, its hits as they were then, and the place of the chosen one or null. */
let chosen = null;

/** Only a confident match is drawn on the spectrum unasked. Without `wantsPeaks`, the library's peaks wait for a click. */
export function showResult(result, wantsPeaks = true) {
  const { spectrum, hits } = result;
  byId("welcome").hidden = true;
  byId("result").hidden = false;
  byId("query-id").textContent = spectrum.id;
  byId("query-facts").textContent = [
    `m/z ${spectrum.precursor_mz.toFixed(4)}`,
    spectrum.charge ? `${spectrum.charge}+` : "charge unknown",
    `${spectrum.mz.length} peaks`,
    filterNote(result.options.where),
  ].filter(Boolean).join(" · ");
  rows.replaceChildren(...hits.map((hit, place) => rowOf(hit, place, result)));
  plot.zoomTo(null);
  choose(result, isConfident(result) ? bestPlaceOf(result) : null, wantsPeaks);
}

export function showVerdict() {
  const { result, hits, place } = chosen;
  if (hits !== result.hits) return showResult(result);
  const { label, reason, standing } = verdictOf(result, place);
  byId("verdict").replaceChildren(html("b", {}, `${label}. `), [reason, gapOf(result)].filter(Boolean).join("\n"));
  byId("result").className = standing;
  const caption = [result.spectrum.id, [label, hits[place]?.peptide, gapOf(result) && "partial coverage"].filter(Boolean).join(" · ")];
  byId("download-plot").onclick = () => downloadPlot(byId("plot"), caption);
}

function rowOf(hit, place, result) {
  const fill = html("i");
  fill.style.width = `${hit.score * 100}%`;
  const score = [hit.score.toFixed(3), html("span", { class: "bar", title: hit.score.toFixed(6) }, fill)];
  const ppmAt = (isotope) =>
    ((result.spectrum.precursor_mz - (isotope * ISOTOPE_STEP) / hit.charge) / hit.precursor_mz - 1) * 1e6;
  const [ppm] = result.options.isotope_errors.map(ppmAt).sort((a, b) => Math.abs(a) - Math.abs(b));
  const cells = [place + 1, hit.peptide, score, hit.charge, ppm.toFixed(1), hit.matched_peaks, labWith(hit.lab, inWords(contextOf(hit, result.answer)))];
  const row = html("tr", { tabindex: 0 }, ...cells.map((cell) => html("td", {}, ...[cell].flat())));
  row.onclick = () => choose(result, place);
  row.onkeydown = (event) => {
    if (event.key === "Enter") row.click();
  };
  return row;
}

async function choose(result, place, wantsPeaks = true) {
  const { spectrum, hits, answer, options, token } = result;
  const [hit, mine] = [hits[place], (chosen = { result, hits, place })];
  // The last spectrum's plot must not stand under this one's title while the gateway is asked.
  markCurrent(rows, place);
  showVerdict();
  showSequence(byId("sequence"), [], annotate(spectrum, [], () => 0));
  plot.show(annotate(spectrum, [], () => 0), null);
  offerLookup(hit, result);
  byId("mirror-note").textContent = "";
  byId("source").textContent = hit ? sourceOf(hit, answer.contacts?.[hit.lab]) : "";
  if (hits.length === 0 && answer.status === "complete") {
    byId("source").textContent = options.where ?
      "No deposit that the filter keeps has a similar spectrum. Check its spelling. Give each value by itself and without quotes, as in organism=human; organism=mouse." :
      "No covered lab holds a similar spectrum. A wider tolerance, under Settings, may find one.";
  }
  if (!hit) return;

  // Without its peptide's masses, the spectrum is still worth seeing.
  const residues = await compositionOf(token, hit.peptide).then(residuesOf, () => []);
  if (chosen !== mine) return;
  const ions = ionsOf(residues, hit.charge);
  const reach = (mz) => options.fragment_da ?? (mz * options.fragment_ppm) / 1e6;
  const query = annotate(spectrum, ions, reach);
  showSequence(byId("sequence"), residues, query);
  plot.show(query, null);
  if (!wantsPeaks && !libraryPeaks.has(hit)) {
    const button = html("button", { class: "link" }, "Show the library's peaks.");
    button.onclick = () => choose(result, place);
    return byId("mirror-note").replaceChildren(button);
  }

  try {
    if (!libraryPeaks.has(hit)) libraryPeaks.set(hit, await peaksOf(token, hit));
    if (chosen !== mine) return;
    plot.show(query, annotate(libraryPeaks.get(hit), ions, reach));
    byId("mirror-note").textContent = `Below the axis: the peaks that were scored, shown by ${hit.lab}.`;
  } catch (error) {
    if (chosen === mine) byId("mirror-note").textContent = `No mirror plot: ${error.message.replace(/\.$/, "")}.`;
  }
}

function sourceOf(hit, contact) {
  const origin = `From ${hit.lab}, deposit ${hit.deposit}, entry ${hit.index}.`;
  return [contact ? `${origin} Contact: ${contact}` : origin, hit.usi ?? ""].join("\n").trim();
}
