// The search of a whole file, in batches. It can stop at any batch, and go on from there.

import { qValuesOf, search } from "./gateway.js";
import { RunCoverage, whyUnanswered } from "./run-coverage.js";

/** @import { Answer, Options, Result, Source } from "./types.js" */

const MOST_BATCH_SPECTRA = 100;
/** The upload counts against the deadline. So many peaks take 0.4 s at 5 Mbit/s. */
const FIRST_BATCH_PEAKS = 10_000;
const MOST_BATCH_PEAKS = 300_000;

export class Run {
  /** @type {Result[]} For the file's first so many spectra. */
  results = [];
  /** @type {{first: number, answer: Answer}[]} */
  batches = [];
  coverage = new RunCoverage();
  /** Every spectrum has been searched, and the q-values have been counted. */
  isFinished = false;
  isWorking = false;
  #batchPeaks = FIRST_BATCH_PEAKS;

  /**
   * @param {Source} source
   * @param {Options} options
   */
  constructor(source, options) {
    this.source = source;
    this.options = options;
  }

  /**
   * Searches what is left. If nothing is, it asks again for the batches that lack a lab.
   * @param {string} token
   * @param {AbortSignal} signal
   * @param {() => void} onProgress
   */
  async goOn(token, signal, onProgress) {
    const partial = this.isFinished ? this.batches.filter(({ answer }) => answer.status !== "complete") : [];
    this.isFinished = false;
    for (const result of this.results) delete result.qValues;
    for (const batch of partial) {
      const answer = await this.#search(batch.first, batch.answer.results.length, token, signal);
      if (Object.keys(answer.coverage.covered).length >= Object.keys(batch.answer.coverage.covered).length) {
        batch.answer = answer;
        this.#keep(batch.first, answer, token);
        this.coverage = new RunCoverage();
        for (const each of this.batches) this.coverage.add(each.answer, each.answer.results.length);
      }
      onProgress();
    }
    while (this.results.length < this.source.spectra.length) {
      const first = this.results.length;
      const answer = await this.#search(first, this.#nextBatchSize(), token, signal);
      this.batches.push({ first, answer });
      this.#keep(first, answer, token);
      this.coverage.add(answer, answer.results.length);
      onProgress();
      const { covered, missing } = answer.coverage;
      const isHopeless = Object.keys(covered).length === 0 && Object.values(missing).every((why) => why === "declined");
      if (isHopeless && this.results.length < this.source.spectra.length) throw unanswered(answer);
    }
    const competed = this.results.filter((result) => result.assessment?.winner);
    if (competed.length > 0) {
      const qValues = await qValuesOf(token, competed.map((result) => result.assessment?.winner), signal);
      for (const [i, result] of competed.entries()) result.qValues = qValues[i];
    }
    this.isFinished = true;
    if (this.coverage.unanswered === this.results.length) throw unanswered(this.batches[0].answer);
  }

  #nextBatchSize() {
    const next = this.source.spectra.slice(this.results.length, this.results.length + MOST_BATCH_SPECTRA);
    let peaks = 0;
    for (const [count, { mz }] of next.entries()) {
      peaks += mz.length;
      if (count > 0 && peaks > this.#batchPeaks) return count;
    }
    return next.length;
  }

  /**
   * @param {number} first
   * @param {number} count
   * @param {string} token
   * @param {AbortSignal} signal
   * @returns {Promise<Answer>}
   */
  async #search(first, count, token, signal) {
    const began = performance.now();
    /** @type {Answer} */
    const answer = await search(token, this.source.spectra.slice(first, first + count), this.options, signal);
    const isQuick = performance.now() - began < this.options.deadline_ms / 3;
    this.#batchPeaks = Math.min(MOST_BATCH_PEAKS, Math.max(FIRST_BATCH_PEAKS, this.#batchPeaks * (isQuick ? 1.5 : 0.8)));
    return answer;
  }

  /**
   * A result that is searched again stays the same object, so the list keeps its choice.
   * @param {number} first
   * @param {Answer} answer
   * @param {string} token
   */
  #keep(first, answer, token) {
    for (const [i, { hits }] of answer.results.entries()) {
      const [spectrum, assessment] = [this.source.spectra[first + i], answer.assessments?.[i]];
      const result = { spectrum, hits, assessment, answer, options: this.options, token };
      this.results[first + i] = Object.assign(this.results[first + i] ?? {}, result);
    }
  }
}

/** @param {Answer} answer */
const unanswered = (answer) => new Error(`No lab answered. ${whyUnanswered(answer)}`);
