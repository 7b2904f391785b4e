// The search for variants among a run's spectra, as `spectramesh identify --variants` makes it.

import { describeCoverage, fillCard } from "./card.js";
import { counted, grouped, html } from "./dom.js";
import { saveTable } from "./download.js";
import { unzipped } from "./files.js";
import { currentCoverage } from "./gateway.js";
import { tableOf } from "./lookup.js";
import { isOutdated, RunCoverage, whyUnanswered } from "./run-coverage.js";
import { batchesOf, withRunClients } from "./searching.js";
import { fileNameOf } from "./tables.js";
import { isConfident } from "./verdict.js";

/** @import { Run } from "./run.js" */
/** @import { How, Job } from "./searching.js" */
/** @import { Answer, Hit } from "./types.js" */
/** @typedef {{id: string, hit: Hit, delta_mass: number, site: number, sites: [number, number], explanations: string[], confident: boolean}} Variant */
/** @typedef {{variants: Variant[], table: ArrayBuffer, tried: number, coverage: RunCoverage}} Found */

const MOST_ROWS = 500;

/**
 * It leaves the run alone, and fails only with words in the `card`.
 * @param {HTMLElement} card
 * @param {Run} run A finished one, with verdicts.
 * @param {File} fasta
 * @param {How} how
 */
export function showVariants(card, run, fasta, { options, token, signal }) {
  return fillCard(card, `Variants of ${fasta.name} in ${run.source.name}`, async (progress, closed) => {
    progress.replaceChildren(`Reading ${fasta.name}…`);
    try {
      return describe(await search(run, fasta, { options, token, signal: AbortSignal.any([signal, closed]) }, progress), run);
    } catch (error) {
      throw signal.aborted ? new Error("The search for variants was stopped.") : error;
    }
  });
}

/**
 * @param {Run} run
 * @param {File} fasta
 * @param {How} how
 * @param {HTMLElement} progress
 */
async function search(run, fasta, how, progress) {
  const spectra = run.results.filter((result) => !isConfident(result)).map(({ spectrum }) => spectrum);
  /** @type {Found} */
  const found = { variants: [], table: new ArrayBuffer(0), tried: spectra.length, coverage: new RunCoverage() };
  let whyNone = "";
  const searched = run.batches.map((batch) => batch.answer.coverage);
  /** @type {(answer: Answer) => void} */
  const answer = (each) => {
    found.coverage.add(each, each.results.length);
    searched.push(each.coverage);
    whyNone = found.coverage.unanswered === found.coverage.spectra ? whyUnanswered(each) : "";
  };
  /** @type {(variants: Variant[], table: ArrayBuffer) => void} */
  const variants = (all, table) => Object.assign(found, { variants: all, table });
  /** @type {Job["work"]} */
  const work = async ({ ask, settings, searchAll }) => {
    await ask({ start_variants: settings }, await unzipped(fasta));
    await searchAll(batchesOf(spectra), (share) => progress.replaceChildren(`Trying ${counted(spectra.length, "spectrum", "spectra")}: ${Math.floor(100 * share)}%…`));
    await ask({ report_variants: run.source.name });
  };
  await withRunClients(how, [{ listeners: { answer, variants }, work }]);
  if (whyNone) throw new Error(`No lab answered. ${whyNone}`);
  const now = await currentCoverage(how.token, how.options.deadline_ms, how.signal);
  if (searched.some((then) => isOutdated(then, now))) throw new Error("A deposit or a lab may have been taken away since this run began. Search again first.");
  return found;
}

/**
 * @param {Found} found
 * @param {Run} run
 */
function describe({ variants, table, tried, coverage }, run) {
  const summary = [
    `${counted(variants.length, "candidate")}, ${grouped(variants.filter(({ confident }) => confident).length)} of them confident,`,
    `among ${counted(tried, "spectrum", "spectra")} that had no confident match.`,
    ...describeCoverage(coverage),
    run.coverage.isComplete ? "" : "The first search lacked labs, which may hold these spectra with no shift.",
  ];
  const isComplete = coverage.isComplete && run.coverage.isComplete;
  const download = html("button", { id: "download-variants", class: "link" }, "Download all candidates as TSV");
  download.onclick = () => saveTable(fileNameOf(run, isComplete ? "variants" : "partial.variants"), [table]);
  const rows = variants.slice(0, MOST_ROWS).map(({ id, hit, delta_mass, site, sites: [first, last], explanations, confident }) =>
    [id, hit.peptide, delta_mass.toFixed(4), first === last ? String(site) : `${site} (${first}–${last})`, explanations.join("; "), confident ? "yes" : "no", hit.lab]);
  return [
    html("p", { class: isComplete ? "" : "warning" }, summary.filter(Boolean).join(" "), " ", download),
    tableOf(["Spectrum", "Library's peptide", "Shift, Da", "Site", "Explanations", "Confident", "Lab"], rows),
    html("p", { class: "footnote" }, variants.length > MOST_ROWS ? `These are the best ${MOST_ROWS}. ` : "", "Candidates have no error rate. Confirm one before you report it."),
  ];
}
