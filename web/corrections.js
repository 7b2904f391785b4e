// Whether a corrected context has changed which deposits a run's filter keeps.

import { decide } from "./engine.js";
import { filterMarks } from "./gateway.js";

/** @import { Answer, Coverage, Marks, Options } from "./types.js" */

/**
 * Holds each answer's `marks`, which the labs gave before it, against those that they give now.
 * @param {Answer[]} answers
 * @param {{options: Pick<Options, "where" | "deadline_ms">, token: string, signal: AbortSignal}} how
 * @returns {Promise<{marks: Marks, corrected: Set<Answer>, isInDoubt: boolean}>}
 */
export async function checkFilter(answers, { options, token, signal }) {
  /** @type {Marks} */
  const marks = await filterMarks(token, options, signal);
  const outcome = { marks, corrected: new Set(), isInDoubt: false };
  for (const alike of Map.groupBy(options.where ? answers : [], (answer) => JSON.stringify(answer.marks)).values()) {
    const then = alike[0].marks ?? {};
    const grown = decide({ grown_marks: { then, latest: marks } });
    const news = { latest: marks, as_before: Object.keys(grown).length > 0 ? await filterMarks(token, options, signal, grown) : {} };
    for (const answer of alike) {
      const { is_corrected, is_in_doubt } = decide({ corrections: { then, news, covered: answer.coverage.covered } });
      if (is_corrected) outcome.corrected.add(answer);
      else outcome.isInDoubt ||= is_in_doubt;
    }
  }
  return outcome;
}

/**
 * For a run that cannot search again: whether the filter may have kept other deposits for some of its batches than for others.
 * @param {{options: Pick<Options, "where" | "deadline_ms">, token: string, signal: AbortSignal}} how
 * @param {() => Promise<Coverage[]>} run It gives the coverage of each batch.
 */
export async function isCorrectedDuring(how, run) {
  const marks = await filterMarks(how.token, how.options, how.signal);
  const answers = (await run()).map((coverage) => /** @type {Answer} */ ({ marks, coverage }));
  const { corrected, isInDoubt } = await checkFilter(answers, how);
  return corrected.size > 0 || (isInDoubt && answers.length > 1);
}
