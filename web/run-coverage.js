// What holds for a whole run, whose batches may each have covered other labs. The engine sums it up.

import { decide } from "./engine.js";

/** @import { Coverage, Covering, Declined } from "./types.js" */

export class RunCoverage {
  spectra = 0;
  /** How many of them no lab at all was covered for. */
  unanswered = 0;
  isComplete = true;
  /** The batches did not all search the same deposits. */
  isUneven = false;
  hasStaleMembers = false;
  /** @type {Map<string, number>} Each lab that no batch missed, with the fewest deposits that any covered. */
  covered = new Map();
  /** @type {Map<string, {why: string, spectra: number}>} Each lab that some batch missed. */
  missing = new Map();
  /** @type {Map<string, Declined>} By cause. */
  declined = new Map();
  /** @type {Record<string, number[]>} */
  retired = {};
  /** @type {Record<string, {count: number}>} */
  retiredOmitted = {};
  /** @type {Record<string, string>} */
  contacts = {};
  /** @type {any} The engine's own account. */
  #run;

  /**
   * @param {Covering} answer
   * @param {number} spectra
   */
  add({ status, coverage, contacts }, spectra) {
    this.#run = decide({ sum: { run: this.#run, status, coverage, spectra } });
    /** @type {{status: string, coverage: Coverage, uneven_coverage?: boolean, missed_spectra: Record<string, number>}} */
    const sum = this.#run.shown;
    const { covered, missing, retired = {}, retired_omitted = {}, declined = [], stale_members = false } = sum.coverage;
    this.covered = new Map(Object.entries(covered));
    this.missing = new Map(Object.entries(missing).map(([lab, why]) => [lab, { why, spectra: sum.missed_spectra[lab] }]));
    this.declined = new Map(declined.map((each) => [each.cause, each]));
    [this.retired, this.retiredOmitted, this.hasStaleMembers] = [retired, retired_omitted, stale_members];
    this.isUneven ||= sum.uneven_coverage ?? false;
    this.isComplete &&= sum.status === "complete";
    Object.assign(this.contacts, contacts);
    this.unanswered += Object.keys(coverage.covered).length === 0 ? spectra : 0;
    this.spectra += spectra;
  }
}

/**
 * Whether a deposit or a lab that an answer searched `then` may have been taken away by `now`.
 * @type {(then: Coverage, now: Coverage) => boolean}
 */
export const isOutdated = (then, now) => decide({ changes: { then, now } }).is_outdated;

/**
 * Whether a lab has joined or deposited between the two.
 * @type {(then: Coverage, now: Coverage) => boolean}
 */
export const hasGrown = (then, now) => decide({ changes: { then, now } }).has_grown;

/** @type {Record<string, string>} */
export const ADVICE = {
  deadline: "The deadline was too short for them. Raise it in the settings.",
  outdated: "Their release is too old for one of the settings. Search without it, or ask them to upgrade.",
  overloaded: "They are busy. Try again in a moment.",
};

/**
 * Why an answer covers no lab, in sentences.
 * @param {Covering} answer
 */
export function whyUnanswered({ coverage: { missing, declined = [] } }) {
  const reasons = Object.values(missing);
  if (reasons.length === 0) return "The mesh has no labs yet.";
  const kinds = [...new Set(reasons)];
  const counts = kinds.map((kind) => `${reasons.filter((why) => why === kind).length} ${kind}`);
  const advice = [...declined.map(({ detail }) => detail), ...kinds.flatMap((kind) => ADVICE[kind] ?? [])];
  if (advice.length === 0) advice.push("Try again, or raise the deadline in the settings.");
  return [`Missing labs: ${counts.join(", ")}.`, ...advice].join(" ");
}
