// What holds for a whole run, whose batches may each have covered other labs.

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
  /** @type {string | undefined} */
  #firstSearched;

  /**
   * @param {Covering} answer
   * @param {number} spectra
   */
  add({ status, coverage, contacts }, spectra) {
    const { era, covered, missing, retired, retired_omitted, declined = [], stale_members = false } = coverage;
    const searched = JSON.stringify([era, ...[covered, retired, retired_omitted].map((byLab) => Object.entries(byLab ?? {}).sort())]);
    this.#firstSearched ??= searched;
    this.isUneven ||= searched !== this.#firstSearched;
    // A lab that joined or left meanwhile gave no deposits to the batches that do not name it.
    for (const [lab, deposits] of this.covered) this.covered.set(lab, Math.min(deposits, covered[lab] ?? 0));
    for (const [lab, deposits] of Object.entries(covered)) {
      if (!this.covered.has(lab) && !this.missing.has(lab)) this.covered.set(lab, this.spectra === 0 ? deposits : 0);
    }
    for (const [lab, why] of Object.entries(missing)) {
      const earlier = this.missing.get(lab);
      this.covered.delete(lab);
      // A decline is what the researcher can do something about, so no other reason hides it.
      this.missing.set(lab, { why: earlier?.why === "declined" ? earlier.why : why, spectra: (earlier?.spectra ?? 0) + spectra });
    }
    for (const { cause, detail, labs } of declined) {
      this.declined.set(cause, { cause, detail, labs: [...new Set([...(this.declined.get(cause)?.labs ?? []), ...labs])] });
    }
    for (const [lab, deposits] of Object.entries(retired ?? {})) {
      if (deposits.length > (this.retired[lab]?.length ?? 0)) this.retired[lab] = deposits;
    }
    Object.assign(this.retiredOmitted, retired_omitted);
    Object.assign(this.contacts, contacts);
    this.isComplete &&= status === "complete";
    this.hasStaleMembers ||= stale_members;
    this.unanswered += Object.keys(covered).length === 0 ? spectra : 0;
    this.spectra += spectra;
  }
}

/**
 * Whether a deposit or a lab that an answer searched `then` may have been taken away by `now`.
 * @param {Coverage} then
 * @param {Coverage} now
 */
export function isOutdated(then, now) {
  return then.era !== now.era || Object.entries(then.covered).some(([lab, count]) => {
    if (!Object.hasOwn(now.covered, lab)) return Object.hasOwn(now.missing, lab) ? now.missing[lab] === "suspended" : !now.stale_members;
    /** @type {(coverage: Coverage) => number} A lab's list only grows, so its length tells it from another. */
    const retired = (coverage) => coverage.retired_omitted?.[lab]?.count ?? (coverage.retired?.[lab] ?? []).filter((deposit) => deposit <= count).length;
    return now.covered[lab] < count || retired(now) > retired(then);
  });
}

/**
 * Whether a lab has joined or deposited between the two.
 * @param {Coverage} then
 * @param {Coverage} now
 */
export const hasGrown = (then, now) =>
  Object.entries(now.covered).some(([lab, count]) => !Object.hasOwn(then.missing, lab) && count > (then.covered[lab] ?? -1));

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
