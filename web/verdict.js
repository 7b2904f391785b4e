// A gateway's verdict on a spectrum, in words. Nothing is judged here.
//
// A result is `{spectrum, hits, assessment, qValues, answer, options, token}`. It has no assessment
// if its settings hide a match's rivals, and no q-values until its whole file has been searched.

const DOUBTS = {
  weak: "The best match has too few b and y ions, or another peptide fits almost as well.",
  decoy_won: "A decoy made from this spectrum found as good a match, so these hits may be chance.",
  mass_mismatch: "The best match does not have this precursor's mass. The spectrum may be of a modified form of it.",
  unknown_charge: "Without a charge there is no decoy to compare the hits with.",
  no_hit: "There is no hit.",
};
const NOT_JUDGED = "A match is judged only with 10 hits, the best of each peptide, and a lowest score of 0.";

export const isConfident = (result) => result.assessment?.verdict === "confident";

/** The place of the hit with the most evidence, which need not have the best score. */
export const bestPlaceOf = (result) => (result.assessment?.target?.rank ?? 1) - 1;

export const bestHitOf = (result) => result.hits[bestPlaceOf(result)];

export function labelOf(result) {
  if (result.hits.length === 0) return "No hit";
  if (!result.assessment) return "Not judged";
  if (!isConfident(result)) return "No confident match";
  return result.qValues?.identified ? "Identified" : "Confident";
}

/** What to say of the hit at `place`, or of none if that is null. */
export function verdictOf(result, place) {
  const { assessment, qValues } = result;
  if (!isConfident(result)) {
    const doubt = assessment ? DOUBTS[assessment.verdict] : NOT_JUDGED;
    const advice = place === null ? "Choose a hit to compare it." : "The hit below is only a similarity.";
    return { label: labelOf(result), reason: result.hits.length > 0 ? `${doubt} ${advice}` : "", isBelieved: false };
  }
  if (place !== bestPlaceOf(result)) {
    const reason = `This hit is only a similarity. The confident match is ${bestHitOf(result).peptide}.`;
    return { label: "Not the match", reason, isBelieved: false };
  }
  const reason = [
    `${assessment.target.matched_ions} b and y ions, and a margin of ${assessment.target.margin.toFixed(2)}.`,
    qValues?.identified ? `Its q-value is ${qValues.q_value.toPrecision(2)}.` : "",
    assessment.unproven_order ? `\nNo strong ion proves the order within the brackets: ${assessment.unproven_order}.` : "",
  ];
  return { label: labelOf(result), reason: reason.filter(Boolean).join(" "), isBelieved: true };
}
