// Saving the list of spectra as TSV, and the plot as SVG.

import { isUneven } from "./coverage.js";
import { html, svg } from "./dom.js";
import { bestHitOf, isConfident } from "./verdict.js";

/** What the plot takes from the style sheet, which a saved file would lack. */
const PAINTS = ["fill", "stroke", "stroke-width", "paint-order", "font-size", "font-weight", "font-family"];
const CAPTION_HEIGHT = 24;

/** A spreadsheet would run a lab's text as a formula if it began like one. */
const inert = (text) => text?.replace(/(^|[,;])(?=[\s"]*[=+\-@])/g, "$1'");

const COLUMNS = {
  id: (result) => result.spectrum.id,
  peptide: (result) => inert(bestHitOf(result)?.peptide),
  charge: (result) => bestHitOf(result)?.charge,
  q_value: (result) => result.qValues?.q_value,
  identified: (result) => result.qValues?.identified ?? false,
  confident: isConfident,
  verdict: (result) => result.assessment?.verdict,
  unproven_order: (result) => result.assessment?.unproven_order,
  margin: (result) => result.assessment?.target?.margin,
  score: (result) => bestHitOf(result)?.score,
  query_mz: (result) => result.spectrum.precursor_mz,
  mass_error_ppm: (result) => result.assessment?.target?.mass_error_ppm.toFixed(2),
  lab: (result) => inert(bestHitOf(result)?.lab),
  deposit: (result) => bestHitOf(result)?.deposit,
  index: (result) => bestHitOf(result)?.index,
  labs_missing: (result) => Object.keys(result.answer.coverage.missing).join(","),
  status: (result) => result.answer.status,
  stale_members: (result) => result.answer.coverage.stale_members ?? false,
};

function cellOf(value) {
  const text = String(value ?? "").replace(/\p{Cc}/gu, " ");
  return text.startsWith('"') ? `"${text.replaceAll('"', '""')}"` : text;
}

/** `results` are those to be saved, and `run` has all. */
export function downloadTable(results, run) {
  const uneven = isUneven(run);
  const columns = { ...COLUMNS, uneven_coverage: () => uneven };
  const rows = results.map((result) => Object.values(columns).map((fill) => cellOf(fill(result))));
  const lines = [Object.keys(columns), ...rows].map((cells) => `${cells.join("\t")}\n`);
  save("spectramesh.tsv", "text/tab-separated-values", lines);
}

/** The caption goes into the picture, so that it never travels without its verdict. */
export function downloadPlot(plot, caption) {
  const copy = plot.cloneNode(true);
  const copies = copy.querySelectorAll("*");
  plot.querySelectorAll("*").forEach((element, i) => {
    const style = getComputedStyle(element);
    for (const name of PAINTS) copies[i].setAttribute(name, style.getPropertyValue(name));
  });
  const { width, height } = plot.getBoundingClientRect();
  const card = getComputedStyle(plot.parentElement);
  const picture = svg("svg", { width, height: height + CAPTION_HEIGHT },
    svg("rect", { width: "100%", height: "100%", fill: card.backgroundColor }),
    svg("text", { x: 4, y: 17, fill: card.color, "font-family": "sans-serif", "font-size": 13 }, cellOf(caption)),
    svg("g", { transform: `translate(0 ${CAPTION_HEIGHT})` }, ...copy.children));
  save("spectrum.svg", "image/svg+xml", [new XMLSerializer().serializeToString(picture)]);
}

function save(name, type, parts) {
  const link = html("a", { download: name, href: URL.createObjectURL(new Blob(parts, { type })) });
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}
