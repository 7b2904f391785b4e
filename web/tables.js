// A run as the tables of the command line: those of `search` and `seen`, and `psms.tsv` of `identify`.
// All hold the whole run in the order of its file, whatever the list shows.

import { conditionsOf, contextCell, contextOf, FIELDS } from "./context.js";
import { cellOf, inert } from "./download.js";
import { finalVerdictOf, isConfident } from "./verdict.js";

/** @import { Run } from "./run.js" */
/** @import { Answer, Match, Result, Source } from "./types.js" */
/** @typedef {Pick<Run, "source" | "batches">} Searched */
/** @typedef {Record<string, string | number | boolean | null | undefined>} Row */

const NOT_SEARCHED = "not searched";
const HIT_COLUMNS = ["rank", "score", "peptide", "charge", "precursor_mz", "matched_peaks", "lab", "deposit", "index", "usi"];
const SIGHTING_COLUMNS = ["lab", "score", "peptide", "spectra", "deposits", "first_deposited", "best_deposit", "best_index"];
const MATCH_COLUMNS = ["file", "id", "peptide", "charge", "q_value", "identified", "confident", "verdict", "unproven_order",
  "peptide_q_value", "margin", "evidence", "score", "matched_ions", "query_mz", "calculated_mz", "mass_error_ppm",
  "isotope_error", "lab", "deposit", "index", "usi", "contact", "missing_lab_count", "status", "stale_members", "uneven_coverage",
  "context"];

/** @param {Searched} run */
export const hitTable = (run) => foundTable(run, HIT_COLUMNS, ({ hits }, answer) =>
  hits.map((hit, place) => ({ ...hit, ...sourceOf(hit, { answer }), rank: place + 1, score: hit.score.toFixed(6) })));

/** @param {Searched} run */
export const sightingTable = (run) => foundTable(run, SIGHTING_COLUMNS, ({ sightings = [] }, answer) =>
  sightings.map(({ best, ...row }) =>
    ({ ...row, ...sourceOf({ ...row, ...best }, { answer }), score: row.score.toFixed(2), best_deposit: best.deposit, best_index: best.index })));

/**
 * The rows of each spectrum, and one for each that has none or was not searched.
 * @param {Searched} run
 * @param {string[]} ofRows The columns that `rowsOf` fills.
 * @param {(result: Answer["results"][0], answer: Answer) => Row[]} rowsOf
 */
function* foundTable(run, ofRows, rowsOf) {
  const columns = ["file", "id", "query_mz", "query_charge", ...ofRows, "contact", "status", "labs_covered", "labs_missing", "batch", "coverage", ...FIELDS];
  yield `${columns.join("\t")}\n`;
  let searched = 0;
  for (const [number, { answer }] of run.batches.entries()) {
    const { covered, missing } = answer.coverage;
    const batch = { status: answer.status, labs_covered: Object.keys(covered).length, labs_missing: Object.keys(missing).join(","), batch: number };
    let coverage = JSON.stringify(answer.coverage);
    for (const result of answer.results) {
      const [query, rows] = [queryOf(run, run.source.spectra[searched++]), rowsOf(result, answer)];
      for (const row of rows.length > 0 ? rows : [{}]) {
        yield lineOf(columns, { ...query, ...row, ...batch, coverage });
        coverage = "";
      }
    }
  }
  for (const spectrum of run.source.spectra.slice(searched)) {
    yield lineOf(columns, { ...queryOf(run, spectrum), status: NOT_SEARCHED });
  }
}

/**
 * A row for each spectrum with a match. Its q-values need a finished run.
 * The command names missing labs in its report. The page has none, so a further column does.
 * @param {Run} run
 */
export function* matchTable(run) {
  const columns = run.coverage.missing.size > 0 ? [...MATCH_COLUMNS, "labs_missing"] : MATCH_COLUMNS;
  yield `${columns.join("\t")}\n`;
  for (const result of run.results) {
    const { spectrum, hits, assessment, qValues, answer } = result;
    if (!assessment?.target) continue;
    const hit = hits[assessment.target.rank - 1];
    yield lineOf(columns, {
      ...queryOf(run, spectrum),
      ...hit,
      ...figuresOf(assessment.target),
      ...sourceOf(hit, result),
      ...(qValues ?? { q_value: 1, identified: false, peptide_q_value: 1 }),
      context: inert(contextCell(contextOf(hit, answer))),
      confident: isConfident(result),
      verdict: finalVerdictOf(result),
      unproven_order: assessment.unproven_order,
      missing_lab_count: Object.keys(answer.coverage.missing).length,
      labs_missing: Object.keys(answer.coverage.missing).join(","),
      status: answer.status,
      stale_members: answer.coverage.stale_members ?? false,
      uneven_coverage: run.coverage.isUneven,
    });
  }
}

/**
 * The name says so if the table lacks a part of its file.
 * @param {{source: Source, results: unknown[]}} run
 * @param {string} table
 */
export function fileNameOf({ source, results }, table) {
  const stem = source.name.replace(/\.gz$/i, "").replace(/\.[^.]*$/, "");
  const cut = results.length < source.spectra.length ? `only-${results.length}-of-${source.spectra.length}` : "";
  return [stem, cut, source.leftOut > 0 ? `${source.leftOut}-left-out` : "", table, "tsv"].filter(Boolean).join(".");
}

/**
 * The flags with which a command searches as the page did.
 * @param {Run} run
 * @param {"search" | "identify"} command
 */
export function commandOf({ source, options }, command) {
  /** @type {Record<string, unknown>} */
  const defaults = { k: 10, distinct: "peptide", precursor_ppm: 20, fragment_da: 0.02, min_score: 0, deadline_ms: 1000,
    isotope_errors: command === "search" ? "0" : "0,1,2" };
  const { where, ...plain } = options;
  const filter = conditionsOf(where).map((condition) => `--where '${condition.replaceAll("'", "'\\''")}'`);
  const flags = Object.entries(plain)
    .filter(([name, value]) => String(value) !== String(defaults[name]))
    .map(([name, value]) => `--${name.replace("_", "-")}=${value}`);
  return ["spectramesh", command, ...flags, ...filter, ...(source.leftOut > 0 ? ["--skip-invalid"] : [])].join(" ");
}

/**
 * @param {Searched} run
 * @param {Result["spectrum"]} spectrum
 */
const queryOf = (run, { id, precursor_mz, charge }) => ({ file: inert(run.source.name), id: inert(id), query_mz: precursor_mz, query_charge: charge });

/**
 * The text that a lab chose.
 * @param {{lab: string, deposit: number, peptide: string | null, usi?: string}} hit
 * @param {{answer: Answer}} result
 */
const sourceOf = (hit, { answer }) => ({
  ...Object.fromEntries(FIELDS.map((field) => [field, inert(contextOf(hit, answer)?.[field])])),
  peptide: inert(hit.peptide),
  usi: inert(hit.usi),
  contact: inert(answer.contacts?.[hit.lab]),
});

/** @param {Match} match */
const figuresOf = (match) => ({
  ...match,
  margin: match.margin.toFixed(6),
  evidence: match.evidence.toFixed(6),
  score: match.score.toFixed(6),
  calculated_mz: match.calculated_mz.toFixed(5),
  mass_error_ppm: match.mass_error_ppm.toFixed(2),
});

/**
 * @param {string[]} columns
 * @param {Row} row
 */
const lineOf = (columns, row) => `${columns.map((column) => cellOf(row[column])).join("\t")}\n`;
