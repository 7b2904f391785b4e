// Which labs have seen a run's spectra, as `spectramesh seen` asks it. Labs charge for that, so it waits for a click.

import { describeCoverage, fillCard } from "./card.js";
import { contextOf, filterNote, inWords } from "./context.js";
import { isCorrectedDuring } from "./corrections.js";
import { counted, grouped, html } from "./dom.js";
import { saveTable } from "./download.js";
import { decide } from "./engine.js";
import { labWith, tableOf } from "./lookup.js";
import { RunCoverage, whyUnanswered } from "./run-coverage.js";
import { batchesOf, searchBatches } from "./searching.js";
import { fileNameOf, sightingTable } from "./tables.js";

/** @import { Batch } from "./run.js" */
/** @import { Options, Source } from "./types.js" */

const MOST_ROWS = 500;
const USUAL = { min_score: 0.7, deadline_ms: 10_000 };
const LOWEST_MIN_SCORE = 0.5;

/**
 * The search's tolerances and filter hold, and its lowest score if sightings allow that.
 * @param {HTMLElement} card
 * @param {string} subject What the title calls the spectra.
 * @param {Source} source
 * @param {{options: Options, token: string}} search
 */
export function showSightings(card, subject, source, { options: ofSearch, token }) {
  const { precursor_ppm, precursor_da, fragment_ppm, fragment_da, where } = ofSearch;
  const min_score = ofSearch.min_score >= LOWEST_MIN_SCORE ? ofSearch.min_score : USUAL.min_score;
  const options = { precursor_ppm, precursor_da, fragment_ppm, fragment_da, where, min_score, deadline_ms: Math.max(ofSearch.deadline_ms, USUAL.deadline_ms) };
  return fillCard(card, `Who has seen ${subject}?`, async (progress, signal) => {
    /** @type {Batch[]} */
    const batches = [];
    const coverage = new RunCoverage();
    progress.replaceChildren("Asking every lab…");
    const isCorrected = await isCorrectedDuring({ options, token, signal }, async () => {
      await searchBatches(batchesOf(source.spectra), { options, token, signal, is_for_sightings: true }, (answer) => {
        batches.push({ first: coverage.spectra, answer });
        coverage.add(answer, answer.results.length);
        progress.replaceChildren(`Asking every lab: ${grouped(coverage.spectra)} of ${grouped(source.spectra.length)} spectra…`);
      });
      return batches.map(({ answer }) => answer.coverage);
    });
    coverage.isUneven ||= isCorrected;
    if (coverage.unanswered === coverage.spectra) throw new Error(`No lab answered. ${whyUnanswered(batches[0].answer)}`);
    const terms = `A match has a score of at least ${min_score} and 6 matched peaks, at an isotope error from -2 to 2. ${filterNote(where)}`;
    /** @type {string[]} */
    const misfits = source.misfits ? decide({ misfits: { file: source.name, counts: source.misfits, fragment_da, fragment_ppm } }) : [];
    return [...misfits.map((words) => html("p", { class: "warning" }, words)), ...describe(source, batches, coverage), html("p", { class: "footnote" }, terms)];
  });
}

/**
 * @param {Source} source
 * @param {Batch[]} batches
 * @param {RunCoverage} coverage
 */
function describe(source, batches, coverage) {
  const seen = batches.flatMap(({ first, answer }) =>
    answer.results.flatMap(({ sightings }, place) => (sightings ? [{ id: source.spectra[first + place].id, sightings, answer }] : [])));
  const all = seen.flatMap(({ id, sightings, answer }) => sightings.map((row) => ({ id, row, answer })));
  const labs = new Set(all.map(({ row }) => row.lab)).size;
  const summary = [
    source.spectra.length > 1 ? `${grouped(seen.length)} of ${grouped(source.spectra.length)} spectra were seen, at ${counted(labs, "lab")}.` : `It was seen at ${counted(labs, "lab")}.`,
    ...describeCoverage(coverage),
    coverage.isUneven ? "Not all spectra were searched against the same deposits." : "",
    all.length > MOST_ROWS ? `These are the first ${MOST_ROWS} of ${grouped(all.length)} rows.` : "",
  ];
  const download = html("button", { id: "download-sightings", class: "link" }, "Download as TSV");
  download.onclick = () => saveTable(fileNameOf({ source, results: source.spectra }, "sightings"), sightingTable({ source, batches }));
  const rows = all.slice(0, MOST_ROWS).map(({ id, row: { lab, score, peptide, spectra, deposits, first_deposited, best }, answer }) => [
    id, labWith(lab, inWords(contextOf({ lab, ...best }, answer))), grouped(spectra), grouped(deposits), first_deposited ?? "unknown",
    score.toFixed(2), peptide ?? "unidentified", answer.contacts?.[lab] ?? "",
  ]);
  return [
    html("p", { class: coverage.isComplete ? "" : "warning" }, summary.filter(Boolean).join(" "), " ", download),
    tableOf(["Spectrum", "Lab", "Spectra", "Deposits", "Since", "Best score", "Its peptide", "Contact"], rows),
  ];
}
