// Which labs hold which parts of some proteins: a bar for each lab, filled where it holds a peptide.

import { countsInWords, FILTER_DOUBT, filterNote } from "./context.js";
import { counted, grouped, html, svg } from "./dom.js";
import { saveTable } from "./download.js";
import { gapsOf, tableOf } from "./lookup.js";
import { peptideTable } from "./protein-lookup.js";

/** @import { DescribedCount, ProteinLookup } from "./protein-lookup.js" */
/** @import { Peptide, Protein } from "./types.js" */
/** @typedef {{peptide: Peptide, count: DescribedCount}} Sighting */

/** A browser cannot draw thousands of labs for each of thousands of proteins. The table has them all. */
const MOST_BARS = 2000;

/**
 * @param {ProteinLookup} found
 * @param {string} name For the table's file.
 */
export function describeProteins(found, name) {
  const { proteins, labs, coverage } = found;
  const summary = [
    `${coverage.isComplete ? "Complete" : "Partial"}: ${counted(labs.size, "sequence was", "sequences were")} asked for at`,
    `${grouped(coverage.covered.size)} of ${counted(coverage.covered.size + coverage.missing.size, "lab")}.`,
    gapsOf([...coverage.missing].map(([lab, { why }]) => [lab, why]), coverage.hasStaleMembers),
    ...[...coverage.declined.values()].map(({ detail }) => detail),
    coverage.isUneven ? "They were not all looked up in the same deposits." : "",
    filterNote(found.where),
    found.where && [...found.labs.values()].flat().length === 0 ? FILTER_DOUBT : "",
  ];
  const download = html("button", { id: "download-peptides", class: "link" }, "Download all peptides as TSV");
  download.onclick = () => saveTable(`${name}.peptides.tsv`, peptideTable(found));
  const parts = [html("p", { class: coverage.isComplete ? "" : "warning" }, summary.filter(Boolean).join(" "), " ", download)];
  if (proteins.some(({ peptides }) => peptides.some(({ background }) => background))) {
    parts.push(html("p", { class: "footnote" }, html("i", { class: "background" }), "The background has these peptides too. They are no evidence of the protein, and are not counted."));
  }
  let bars = 0;
  for (const protein of proteins) {
    const sightings = protein.peptides.flatMap((peptide) => (labs.get(peptide.sequence) ?? []).map((count) => ({ peptide, count })));
    const shares = [...Map.groupBy(sightings, ({ count }) => count.lab)].map(([lab, own]) => shareOf(lab, own));
    if (bars > MOST_BARS) return [...parts, html("p", { class: "warning" }, `${protein.accession} and the proteins after it are only in the download.`)];
    bars += shares.length + 1;
    parts.push(html("h3", {}, protein.accession, html("small", {}, `${protein.description} · ${counted(protein.length, "residue")}`)));
    if (shares.length === 0) parts.push(html("p", { class: "footnote" }, `No covered lab holds any of its ${counted(protein.peptides.length, "peptide")}.`));
    parts.push(...shares.sort((a, b) => b.residues - a.residues).map((share) => rowOf(protein, share, coverage.contacts[share.lab])));
  }
  return parts;
}

/**
 * The counts leave out what the background has too.
 * @param {string} lab
 * @param {Sighting[]} sightings In order of start.
 */
function shareOf(lab, sightings) {
  const own = sightings.filter(({ peptide }) => !peptide.background).map(({ peptide }) => peptide);
  let [residues, reached] = [0, 0];
  for (const { start, end } of own) {
    residues += Math.max(0, end - Math.max(reached, start - 1));
    reached = Math.max(reached, end);
  }
  return { lab, sightings, residues, sequences: new Set(own.map(({ sequence }) => sequence.replaceAll("I", "L"))).size };
}

/**
 * It opens to show the lab's peptides.
 * @param {Protein} protein
 * @param {ReturnType<typeof shareOf>} share
 * @param {string | undefined} contact
 */
function rowOf({ length }, { lab, sightings, residues, sequences }, contact) {
  const peptides = sightings.map(({ peptide }) => peptide).sort((a, b) => Number(!a.background) - Number(!b.background));
  const boxes = peptides.map(({ start, end, sequence, background }) =>
    svg("rect", { x: start - 1, width: end - start + 1, height: 1, class: background ? "background" : "own" }, svg("title", {}, sequence)));
  const bar = svg("svg", { viewBox: `0 0 ${length} 1`, preserveAspectRatio: "none", "aria-hidden": true }, ...boxes);
  const facts = `${((100 * residues) / length).toFixed(1)}%, ${counted(sequences, "peptide")}`;
  const contexts = countsInWords(sightings.flatMap(({ peptide, count }) => (peptide.background ? [] : count.contexts)));
  const row = html("details", { class: "share" }, html("summary", {}, html("span", {}, lab), bar, html("span", {}, facts),
    contexts && html("small", { class: "context" }, contexts)));
  row.addEventListener("toggle", () => {
    const forms = sightings.flatMap(({ peptide: { start, end, background }, count }) =>
      Object.entries(count.forms).map(([form, spectra]) => [`${start}–${end}`, form, grouped(spectra), background ? `also in ${background}` : ""]));
    row.append(html("p", { class: "footnote" }, contact ? `Contact: ${contact}` : ""), tableOf(["Residues", "Peptide", "Spectra", ""], forms));
  }, { once: true });
  return row;
}
