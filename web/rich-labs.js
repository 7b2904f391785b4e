// A lab with too many forms for one reply is `overloaded`. It is asked again alone, as the command does it.

/** @import { Covering, LabCount } from "./types.js" */
/** @typedef {Covering & {results: {sequence: string, labs: LabCount[]}[]}} Found */

const PARTS = 4;

/**
 * The answer in parts, in order. A lab that is overloaded by a single sequence is really busy, and is given up.
 * @param {Found} answer
 * @param {(sequences: string[], labs: string[]) => Promise<Found | undefined>} ask It gives nothing if they are too many.
 * @param {Set<string>} givenUp
 * @returns {Promise<Found[]>}
 */
export async function withOverloadedLabs(answer, ask, givenUp = new Set()) {
  const wanted = () => Object.entries(answer.coverage.missing).filter(([lab, why]) => why === "overloaded" && !givenUp.has(lab)).map(([lab]) => lab);
  if (answer.results.length === 1) for (const lab of wanted()) givenUp.add(lab);
  if (wanted().length === 0) return [answer];
  const parts = [];
  for (let first = 0, size = Math.ceil(answer.results.length / PARTS); first < answer.results.length; first += size) {
    const [part, labs] = [{ ...answer, results: answer.results.slice(first, first + size) }, wanted()];
    const more = labs.length > 0 ? await ask(part.results.map(({ sequence }) => sequence), labs) : undefined;
    parts.push(...(await withOverloadedLabs(more && more.coverage.era === part.coverage.era ? joined(part, more, labs) : part, ask, givenUp)));
  }
  return parts;
}

/**
 * @param {Found} answer
 * @param {Found} more For the same sequences, from only these `labs`.
 * @param {string[]} labs
 * @returns {Found}
 */
function joined(answer, more, labs) {
  const [own, other] = [answer.coverage, more.coverage];
  const missing = Object.entries(own.missing).filter(([lab]) => !Object.hasOwn(other.covered, lab))
    .map(([lab, why]) => [lab, (labs.includes(lab) && other.missing[lab]) || why]);
  const coverage = {
    ...own,
    ...other,
    covered: { ...own.covered, ...other.covered },
    missing: Object.fromEntries(missing),
    ...(own.retired && { retired: { ...own.retired, ...other.retired } }),
    ...(own.retired_omitted && { retired_omitted: { ...own.retired_omitted, ...other.retired_omitted } }),
    ...(own.declined && { declined: [...own.declined, ...(other.declined ?? [])] }),
  };
  return {
    status: missing.length === 0 && !coverage.stale_members ? "complete" : "partial",
    coverage,
    contacts: { ...answer.contacts, ...more.contacts },
    deposits: { ...answer.deposits, ...more.deposits },
    results: answer.results.map((result, i) => ({ ...result, labs: [...result.labs, ...more.results[i].labs].sort((a, b) => (a.lab < b.lab ? -1 : 1)) })),
  };
}
