// Looking up all the peptides of some proteins, and the table of `spectramesh lookup --fasta`.

import { isCorrectedDuring } from "./corrections.js";
import { countsCell, countsOf } from "./context.js";
import { cellOf, inert } from "./download.js";
import { withEngine } from "./engine.js";
import { digestOf, lookUpSequences } from "./gateway.js";
import { RunCoverage, whyUnanswered } from "./run-coverage.js";

/** @import { Coverage, Covering, LabCount, Protein, Where } from "./types.js" */
/** @typedef {LabCount & {contexts: ReturnType<typeof countsOf>}} DescribedCount */
/**
 * `labs` has each sequence that was asked for.
 * @typedef {{proteins: Protein[], labs: Map<string, DescribedCount[]>, coverage: RunCoverage, batches: Coverage[], where?: Where}} ProteinLookup
 */

/** 2,000 sequences may have a long answer. */
const LEAST_DEADLINE_MS = 5000;
/** A gateway takes a body of 32 MiB, so a background of more letters than this goes in pieces. */
const BACKGROUND_PIECE = 16 << 20;
const COLUMNS = ["protein", "start", "end", "sequence", "background", "lab", "peptide", "spectra", "contact", "status", "missing_lab_count", "coverage", "sequence_contexts"];

/**
 * @param {{fasta: string, background?: string, semi_tryptic: boolean}} request
 * @param {{token: string, deadline_ms: number, where?: Where, signal: AbortSignal, onProgress: (done: number, all: number) => void}} how
 * @returns {Promise<ProteinLookup>}
 */
export async function lookUpProteins(request, { token, deadline_ms, where, signal, onProgress }) {
  const proteins = await proteinsOf(request, token, signal);
  const sequences = [...new Set(proteins.flatMap(({ peptides }) => peptides.map(({ sequence }) => sequence)))].sort();
  /** @type {ProteinLookup} */
  const found = { proteins, labs: new Map(), coverage: new RunCoverage(), batches: [], where };
  /** @param {Covering & {results: {labs: LabCount[]}[]}} answer */
  const take = (answer) => {
    const described = (/** @type {LabCount} */ count) => ({ ...count, contexts: countsOf(count, answer) });
    for (const { labs } of answer.results) found.labs.set(sequences[found.labs.size], labs.map(described));
    found.coverage.add(answer, answer.results.length);
    found.batches.push(answer.coverage);
    if (found.coverage.unanswered === sequences.length) throw new Error(`No lab answered. ${whyUnanswered(answer)}`);
  };
  // The engine splits what is too large, and asks again a lab that has too many forms for one reply.
  const lookUp = () => withEngine({}, signal, async (ask) => {
    let step = await ask({ look_up: { sequences, deadline_ms: Math.max(deadline_ms, LEAST_DEADLINE_MS), where, context: true } });
    for (; step.request; JSON.parse(step.answers).forEach(take)) {
      onProgress(found.labs.size, sequences.length);
      const reply = await lookUpSequences(token, step.request, signal).then((Ok) => ({ Ok }), (error) => {
        if (error.status !== 413 && !error.problem?.fits) throw error;
        return { Err: { type: "", title: "", ...error.problem } };
      });
      step = await ask({ found: reply });
    }
    return found.batches;
  });
  const isCorrected = await isCorrectedDuring({ options: { where, deadline_ms }, token, signal }, lookUp);
  found.coverage.isUneven ||= isCorrected;
  return found;
}

/**
 * @param {{fasta: string, background?: string, semi_tryptic: boolean}} request
 * @param {string} token
 * @param {AbortSignal} signal
 * @returns {Promise<Protein[]>}
 */
async function proteinsOf({ background, ...request }, token, signal) {
  // The last piece is long too, since a few odd entries by themselves could pass for DNA.
  const end = background && background.length > BACKGROUND_PIECE ? background.indexOf("\n>", BACKGROUND_PIECE / 2) + 1 : 0;
  /** @type {{proteins: Protein[]}} */
  const { proteins } = await digestOf(token, { ...request, background: background?.slice(0, end || undefined) }, signal);
  const byTheRest = end > 0 ? await proteinsOf({ ...request, background: background?.slice(end) }, token, signal) : [];
  for (const [i, { peptides }] of byTheRest.entries()) {
    for (const [j, peptide] of peptides.entries()) proteins[i].peptides[j].background ??= peptide.background;
  }
  return proteins;
}

/**
 * A row for each form at each lab, and one for each peptide that no covered lab holds.
 * @param {ProteinLookup} found
 */
export function* peptideTable({ proteins, labs, coverage, batches }) {
  const brief = [coverage.isComplete ? "complete" : "partial", coverage.missing.size];
  const missing = Object.fromEntries([...coverage.missing].map(([lab, { why }]) => [lab, why]));
  let whole = JSON.stringify(coverage.isUneven ? { covered: Object.fromEntries(coverage.covered), missing, retired: coverage.retired } : batches[0]);
  yield `${COLUMNS.join("\t")}\n`;
  for (const { accession, peptides } of proteins) {
    for (const { start, end, sequence, background } of peptides) {
      const held = (labs.get(sequence) ?? []).flatMap(({ lab, forms, contexts }) =>
        Object.entries(forms).map(([form, spectra]) => [inert(countsCell(contexts)), lab, inert(form), spectra, inert(coverage.contacts[lab])]));
      for (const [contexts, ...cells] of held.length > 0 ? held : [["", "", "", 0, ""]]) {
        yield `${[inert(accession), start, end, sequence, inert(background), ...cells, ...brief, whole, contexts].map(cellOf).join("\t")}\n`;
        whole = "";
      }
    }
  }
}
