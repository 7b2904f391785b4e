// A gateway's verdict on a spectrum, in words. Nothing is judged here.
//
// A result is `{spectrum, hits, assessment, qValues, answer, options, token}`. It has no assessment
// if its settings hide a match's rivals, and no q-values until its whole file has been searched.

import { counted, grouped } from "./dom.js";
import { whyUnanswered } from "./run-coverage.js";

const MOST_NAMED_MISSING = 5;
/** With no decoy at all, the estimate is one wrong match, which says nothing of so few. */
const FEWEST_FOR_A_RATE = 20;
const DOUBTS = {
  confident: "The decoys show that chance gives as good a match among so many spectra.",
  weak: "The best match has too few b and y ions, or another peptide fits almost as well.",
  decoy_won: "A decoy made from this spectrum found as good a match, so these hits may be chance.",
  mass_mismatch: "The best match does not have this precursor's mass. The spectrum may be of a modified form of it.",
  variant: "The ions fit a close variant of this peptide better, such as a deamidated form or two residues in the other order.",
  unknown_charge: "Without a charge there is no decoy to compare the hits with.",
  no_hit: "There is no hit.",
};
const NOT_JUDGED = "A match is judged only with 10 hits, the best of each peptide, and a lowest score of 0.";

/** The whole file may take back a spectrum's own verdict. */
export const finalVerdictOf = (result) => (result.assessment?.verdict === "confident" && result.qValues?.confident === false ? "weak" : result.assessment?.verdict);

export const isConfident = (result) => finalVerdictOf(result) === "confident";

/** The place of the confident match, which need not have the best score. Without one, the first. */
export const bestPlaceOf = (result) => (isConfident(result) ? result.assessment.target.rank - 1 : 0);

export const bestHitOf = (result) => result.hits[bestPlaceOf(result)];

export const isUnanswered = (result) => result.hits.length === 0 && Object.keys(result.answer.coverage.covered).length === 0;

/** The labs that this spectrum was not compared with, in a sentence. */
export function gapOf(result) {
  const missing = Object.keys(result.answer.coverage.missing);
  if (missing.length === 0 || isUnanswered(result)) return "";
  const labs = missing.length > MOST_NAMED_MISSING ? `${missing.length} labs` : missing.join(", ");
  return `This spectrum was searched without ${labs}, where there may be a better match.`;
}

export function labelOf(result) {
  if (isUnanswered(result)) return "No lab answered";
  if (result.hits.length === 0) return "No hit";
  if (!result.assessment) return "Not judged";
  if (!isConfident(result)) return "No confident match";
  return result.qValues?.identified ? "Identified" : "Candidate";
}

/** What to say of the hit at `place`, or of none if that is null. */
export function verdictOf(result, place) {
  const { assessment, qValues } = result;
  if (isUnanswered(result)) return { label: labelOf(result), reason: whyUnanswered(result.answer), standing: "doubtful" };
  if (!isConfident(result)) {
    const doubt = assessment ? DOUBTS[assessment.verdict] : NOT_JUDGED;
    const advice = place === null ? "Choose a hit to compare it." : "The hit below is only a similarity.";
    return { label: labelOf(result), reason: result.hits.length > 0 ? `${doubt} ${advice}` : "", standing: "doubtful" };
  }
  if (place !== bestPlaceOf(result)) {
    const reason = `This hit is only a similarity. The match is ${bestHitOf(result).peptide}.`;
    return { label: "Not the match", reason, standing: "doubtful" };
  }
  const reason = [
    `${assessment.target.matched_ions} b and y ions, and a margin of ${assessment.target.margin.toFixed(2)}.`,
    place > 0 ? `It is hit ${place + 1} by score, but has the most evidence.` : "",
    qValues?.identified ? `Its q-value is ${qValues.q_value.toPrecision(2)}.` : "It beats its decoy and its rivals, but has no assured error rate.",
    assessment.unproven_order ? `\nNo strong ion proves the order within the brackets: ${assessment.unproven_order}.` : "",
  ];
  return { label: labelOf(result), reason: reason.filter(Boolean).join(" "), standing: qValues?.identified ? "identified" : "candidate" };
}

/** How many of a run's matches are identified, and how far the others can be trusted. */
export function tallyOf(results) {
  if (!results[0]?.assessment) return results.length > 0 ? "No match is judged with these settings." : "";
  const confident = results.filter(isConfident);
  const candidates = confident.filter((result) => !result.qValues?.identified);
  const counts = `${grouped(confident.length - candidates.length)} identified at 1% FDR, and ${counted(candidates.length, "candidate")}.`;
  if (candidates.length === 0) return counts;
  if (!candidates[0].qValues) return `${counted(candidates.length, "candidate")} so far. Error rates need the whole run.`;
  if (confident.length < FEWEST_FOR_A_RATE) return `${counts} So few matches have no error rate: judge each by its ions.`;
  const wrong = Math.ceil(100 * candidates.reduce((most, result) => Math.max(most, result.qValues.q_value), 0));
  return `${counts} Decoys estimate that ${wrong}% of these ${grouped(confident.length)} are wrong, and the real share can be twice that or more.`;
}
