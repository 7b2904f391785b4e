// What curators say of their deposits' samples, and the filter that a researcher types.

/** @import { Context, Covering, Hit, LabCount, Where } from "./types.js" */
/** @typedef {{context: Context, spectra: number}} ContextCount */

export const FIELDS = ["organism", "tissue", "disease", "country", "collected", "instrument", "fragmentation", "label", "dataset", "origin"];
const ORIGIN_FIRST = ["origin", ...FIELDS.slice(0, -1)];
const MOST_LISTED = 8;

/** @type {Map<string, string>} */
let namesOfTerms = new Map();

/** @param {Record<string, string> | undefined} names An ontology's term to its name. */
export function learnTerms(names) {
  namesOfTerms = new Map(Object.entries(names ?? {}));
}

/**
 * The gateway checks the fields and the values.
 * @param {string} typed Such as "organism=human; origin=clinical".
 * @returns {Where | undefined}
 */
export function whereOf(typed) {
  const pairs = typed.split(/[;,]\s*(?=\w+\s*=)|;/).filter((condition) => condition.trim()).map((condition) => condition.split(/=(.*)/));
  const groups = [...Map.groupBy(pairs, ([field]) => field.trim().toLowerCase())];
  return pairs.length > 0 ? Object.fromEntries(groups.map(([field, own]) => [field, own.map(([, value]) => value?.trim() ?? "")])) : undefined;
}

/** @param {Where | undefined} where */
export const conditionsOf = (where) => Object.entries(where ?? {}).flatMap(([field, values]) => values.map((value) => `${field}=${value}`));

/**
 * Fails for a condition without a value, and for two with nothing but a blank between them, which a gateway would take for one value.
 * @param {Where | undefined} where
 */
export function checkedFilter(where) {
  const joined = conditionsOf(where).find((condition) => /=.*=/.test(condition));
  if (joined) throw new Error(`Correct the filter “${joined}”. Put a semicolon between two conditions, as in organism=human; origin=clinical.`);
  const bare = Object.keys(where ?? {}).find((field) => where?.[field].includes(""));
  if (bare !== undefined) throw new Error(`Correct the filter “${bare}”. Give a field and a value, as in organism=human; the fields are ${FIELDS.join(", ")}.`);
  return where;
}

/** @param {Where | undefined} where */
export const filterNote = (where) => (where ? `Only the deposits with ${conditionsOf(where).join("; ")} were used.` : "");

/** For a look-up with a filter that has found nothing. */
export const FILTER_DOUBT = "A misspelt value keeps no deposit, so check the filter, or look up without it.";

/**
 * @param {Pick<Hit, "lab" | "deposit">} hit
 * @param {Covering} answer
 */
export const contextOf = ({ lab, deposit }, answer) => answer.deposits?.[lab]?.[deposit];

/**
 * It begins with the origin, so that a synthetic standard does not pass for a case.
 * @param {Context | undefined} context
 */
export function inWords(context) {
  if (!context) return "context unknown";
  const values = ORIGIN_FIRST.map((field) => context[field]).filter(Boolean);
  return values.map((value) => value.split("|").map((one) => namesOfTerms.get(one.trim()) ?? one.trim()).join(" | ")).join(", ");
}

/**
 * @param {LabCount} count
 * @param {Covering} answer
 * @returns {ContextCount[]}
 */
export function countsOf({ lab, by_context = {} }, answer) {
  return Object.entries(by_context).flatMap(([deposit, spectra]) => {
    const context = contextOf({ lab, deposit: Number(deposit) }, answer);
    return context ? [{ context, spectra }] : [];
  });
}

/**
 * The context with most spectra comes first.
 * @param {ContextCount[]} counts
 */
export function countsInWords(counts) {
  const groups = [...Map.groupBy(counts, ({ context }) => inWords(context) || "no context")];
  const sums = groups.map(([words, own]) => ({ words, spectra: own.reduce((sum, { spectra }) => sum + spectra, 0) }));
  const lines = sums.sort((a, b) => b.spectra - a.spectra).map(({ words, spectra }) => `${words} (${spectra})`);
  return [...lines.slice(0, MOST_LISTED), ...(lines.length > MOST_LISTED ? [`and ${lines.length - MOST_LISTED} more contexts`] : [])].join("\n");
}

/**
 * As in the tables of the command.
 * @param {Context | undefined} context
 */
export const contextCell = (context = {}) => Object.keys(context).sort().map((field) => `${field}=${context[field]}`).join(", ");

/** @param {ContextCount[]} counts */
export const countsCell = (counts) => counts.map(({ context, spectra }) => `${contextCell(context) || "no context"} (${spectra})`).sort().join("; ");
