// Whether a corrected context has changed which deposits a run's filter keeps.

import { filterMarks } from "./gateway.js";

/** @import { Answer, Marks, Options } from "./types.js" */

/**
 * Holds each answer's `marks`, which the labs gave before it, against those that they give now.
 * @param {Answer[]} answers
 * @param {{options: Options, token: string, signal: AbortSignal}} how
 * @returns {Promise<{marks: Marks, corrected: Set<Answer>, isInDoubt: boolean}>}
 */
export async function checkFilter(answers, { options, token, signal }) {
  /** @type {Marks} */
  const marks = await filterMarks(token, options, signal);
  const outcome = { marks, corrected: new Set(), isInDoubt: false };
  for (const alike of Map.groupBy(options.where ? answers : [], (answer) => JSON.stringify(answer.marks)).values()) {
    const then = alike[0].marks ?? {};
    const grown = Object.entries(then).filter(([lab, { deposits }]) => marks[lab]?.deposits > deposits).map(([lab, { deposits }]) => [lab, deposits]);
    /** @type {Marks} */
    const now = grown.length > 0 ? { ...marks, ...(await filterMarks(token, options, signal, Object.fromEntries(grown))) } : marks;
    const isComparable = (/** @type {string} */ lab) => then[lab] && then[lab].deposits === now[lab]?.deposits;
    for (const answer of alike) {
      const labs = Object.entries(answer.coverage.covered).filter(([, deposits]) => deposits > 0);
      if (labs.some(([lab]) => isComparable(lab) && then[lab].mark !== now[lab].mark)) outcome.corrected.add(answer);
      else outcome.isInDoubt ||= labs.some(([lab, deposits]) => !isComparable(lab) || then[lab].deposits < deposits);
    }
  }
  return outcome;
}
