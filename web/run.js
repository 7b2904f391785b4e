// The search of a whole file, in batches. It can stop at any batch, and go on from there.
// All of its answers belong to one token and one set of settings.

import { checkFilter } from "./corrections.js";
import { loaded } from "./engine.js";
import { currentCoverage, qValuesOf } from "./gateway.js";
import { hasGrown, isOutdated, RunCoverage, whyUnanswered } from "./run-coverage.js";
import { forgetSavedRun, SavedRun } from "./saved-run.js";
import { batchesOf, searchBatches } from "./searching.js";

/** @import { Answer, Marks, Options, Result, Source } from "./types.js" */
/** @typedef {{first: number, answer: Answer}} Batch */
/** @typedef {{options: Options, token: string, signal: AbortSignal, onProgress: () => void}} How */

export class Run {
  /** @type {Result[]} For the file's first so many spectra. */
  results = [];
  /** @type {Batch[]} */
  batches = [];
  coverage = new RunCoverage();
  /** Every spectrum has been searched, and the q-values have been counted. */
  isFinished = false;
  isWorking = false;
  /** How many of the results are from before a reload. */
  restored = 0;
  /** @type {string[]} The labs with hits from before a stop that were missing when it went on. They make it partial. */
  unchecked = [];
  /** @type {Marks} What the labs said of the filter before the latest batches. */
  #marks = {};
  /** The filter may have kept other deposits for some batches than for others. */
  #mayBeCorrected = false;
  /** @type {SavedRun | undefined} */
  #saved;

  /**
   * @param {Source} source
   * @param {Options} options
   * @param {string} token
   */
  constructor(source, options, token) {
    this.source = source;
    this.options = options;
    this.token = token;
  }

  /**
   * Whether answers for these may join its own.
   * @param {Options} options
   * @param {string} token
   */
  isFor(options, token) {
    return identityOf(this) === identityOf({ source: this.source, options, token });
  }

  /**
   * Searches what is left. If nothing is, it asks again for the batches that lack a lab.
   * @param {number} deadline_ms
   * @param {AbortSignal} signal
   * @param {() => void} onProgress
   */
  async goOn(deadline_ms, signal, onProgress) {
    this.options = { ...this.options, deadline_ms };
    const { options, token } = this;
    const [wasFinished, batches, qValues] = [this.isFinished, [...this.batches], this.results.map((result) => result.qValues)];
    this.isFinished = false;
    for (const result of this.results) result.qValues = undefined;
    try {
      await this.#finish(wasFinished, { options, token, signal, onProgress });
    } catch (error) {
      // The verdicts still stand if no answer has changed.
      if (wasFinished && !signal.aborted && this.batches.every((batch, i) => batch === batches[i])) {
        this.isFinished = true;
        for (const [i, result] of this.results.entries()) result.qValues = qValues[i];
      }
      throw error;
    }
  }

  /**
   * @param {boolean} wasFinished
   * @param {How} how
   */
  async #finish(wasFinished, how) {
    const { token, signal } = how;
    await loaded();
    const saved = wasFinished ? null : await this.#restore(how);
    const now = await this.#renew(how);
    if (!saved) await this.#askAgain(this.batches.filter(({ answer }) => answer.status !== "complete"), losesNothing, how);
    else await this.#searchRest(saved, how);
    this.#mayBeCorrected ||= (await this.#checkFilter(how)).corrected.size > 0;
    this.#sumCoverage();
    const hasNewAnswers = wasFinished || this.restored < this.results.length;
    if (now && hasNewAnswers) this.coverage.isUneven ||= this.batches.some(({ answer }) => hasGrown(answer.coverage, now));
    const competed = this.results.filter((result) => result.assessment?.winner);
    if (competed.length > 0) {
      const qValues = await qValuesOf(token, competed.map((result) => result.assessment?.winner), signal);
      for (const [i, result] of competed.entries()) result.qValues = qValues[i];
    }
    const isUnanswered = this.coverage.unanswered === this.results.length;
    await (isUnanswered ? forgetSavedRun() : this.#saved?.finish(this.source.file));
    signal.throwIfAborted();
    this.isFinished = true;
    if (isUnanswered) throw unanswered(this.batches[0].answer);
  }

  /** @param {How} how */
  async #restore(how) {
    const saved = new SavedRun(this.source.name, identityOf(this));
    this.#saved = saved;
    for (;;) {
      const answer = await saved.answerFrom(this.results.length);
      how.signal.throwIfAborted();
      if (!answer) return saved;
      this.#append(answer, how);
      this.restored += answer.results.length;
    }
  }

  /**
   * Searches again the batches from before a stop that rest on something which has been taken away or corrected since.
   * A lab that is only missing keeps its hits. It returns what the mesh holds, if there are such batches.
   * @param {How} how
   */
  async #renew(how) {
    const { marks, corrected, isInDoubt } = await this.#checkFilter(how);
    [this.#marks, this.#mayBeCorrected] = [marks, isInDoubt];
    if (this.batches.length === 0) return null;
    const now = await currentCoverage(how.token, how.options.deadline_ms, how.signal);
    const outdated = this.batches.filter(({ answer }) => corrected.has(answer) || isOutdated(answer.coverage, now));
    const kept = this.batches.filter((batch) => !outdated.includes(batch)).flatMap(({ answer }) => answer.results);
    const labs = new Set(kept.flatMap(({ hits }) => hits.map(({ lab }) => lab)));
    this.unchecked = [...labs].filter((lab) => !Object.hasOwn(now.covered, lab)).sort();
    this.#sumCoverage();
    this.restored = Math.min(this.restored, outdated[0]?.first ?? Infinity);
    await this.#askAgain(outdated, () => true, how);
    return now;
  }

  /** @param {How} how */
  #checkFilter(how) {
    return checkFilter(this.batches.map(({ answer }) => answer), how);
  }

  #sumCoverage() {
    this.coverage = new RunCoverage();
    for (const { answer } of this.batches) this.coverage.add(answer, answer.results.length);
    this.coverage.isComplete &&= this.unchecked.length === 0;
    this.coverage.isUneven ||= this.#mayBeCorrected;
  }

  /**
   * @param {SavedRun} saved
   * @param {How} how
   */
  async #searchRest(saved, how) {
    const { spectra } = this.source;
    await searchBatches(batchesOf(spectra.slice(this.results.length)), how, (answer) => {
      answer.marks = this.#marks;
      saved.keep(this.results.length, answer);
      this.#append(answer, how);
      const isHopeless = labsOf(answer) === 0 && Object.values(answer.coverage.missing).every((why) => why === "declined" || why === "outdated");
      if (isHopeless && this.results.length < spectra.length) throw unanswered(answer);
    });
  }

  /**
   * @param {Batch[]} batches It is used up.
   * @param {(answer: Answer, earlier: Answer) => boolean} mayReplace
   * @param {How} how
   */
  async #askAgain(batches, mayReplace, how) {
    /** @type {Batch[]} The new answers for the first of `batches`. */
    let parts = [];
    await searchBatches(batches.map((batch) => this.source.spectra.slice(batch.first, endOf(batch))), how, (answer) => {
      answer.marks = this.#marks;
      const [earlier, last] = [batches[0], parts.at(-1)];
      const part = { first: last ? endOf(last) : earlier.first, answer };
      parts.push(part);
      if (endOf(part) < endOf(earlier)) return;
      if (parts.every((each) => mayReplace(each.answer, earlier.answer))) {
        this.batches.splice(this.batches.indexOf(earlier), 1, ...parts);
        for (const each of parts) {
          this.#keep(each);
          this.#saved?.keep(each.first, each.answer);
        }
        this.#sumCoverage();
      }
      batches.shift();
      parts = [];
      how.onProgress();
    });
  }

  /**
   * @param {Answer} answer
   * @param {How} how
   */
  #append(answer, { onProgress }) {
    const batch = { first: this.results.length, answer };
    this.batches.push(batch);
    this.#keep(batch);
    this.coverage.add(answer, answer.results.length);
    onProgress();
  }

  /**
   * A result that is searched again stays the same object, so the list keeps its choice.
   * @param {Batch} batch
   */
  #keep({ first, answer }) {
    for (const [i, { hits }] of answer.results.entries()) {
      const [spectrum, assessment] = [this.source.spectra[first + i], answer.assessments?.[i]];
      const result = { spectrum, hits, assessment, answer, options: this.options, token: this.token };
      this.results[first + i] = Object.assign(this.results[first + i] ?? {}, result);
    }
  }
}

/**
 * All that the hits depend on. The deadline decides only which labs are missing, and each answer names those.
 * @param {Pick<Run, "source" | "options" | "token">} run
 */
export const identityOf = ({ source, options, token }) => JSON.stringify([source.digest, { ...options, deadline_ms: undefined }, token]);

/** @param {Batch} batch */
const endOf = ({ first, answer }) => first + answer.results.length;

/** @param {Answer} answer */
const labsOf = (answer) => Object.keys(answer.coverage.covered).length;

/**
 * The labs that its hits and verdicts may rest on. An answer does not say which lab gave a decoy its match.
 * @param {Answer} answer
 */
const sourcesOf = ({ assessments, coverage, results }) =>
  assessments?.some(({ verdict, winner }) => verdict === "decoy_won" || winner?.decoy)
    ? Object.keys(coverage.covered)
    : results.flatMap(({ hits }) => hits.map(({ lab }) => lab));

/**
 * Whether it covers as many labs as the earlier one, and among them all sources of that.
 * @param {Answer} answer
 * @param {Answer} earlier
 */
const losesNothing = (answer, earlier) =>
  labsOf(answer) >= labsOf(earlier) && sourcesOf(earlier).every((lab) => Object.hasOwn(answer.coverage.covered, lab));

/** @param {Answer} answer */
const unanswered = (answer) => new Error(`No lab answered. ${whyUnanswered(answer)}`);
