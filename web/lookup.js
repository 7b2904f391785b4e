// Which labs hold a peptide. Labs charge for a look-up, so it waits for a click.

import { countsInWords, countsOf, FILTER_DOUBT, filterNote } from "./context.js";
import { byId, counted, grouped, html } from "./dom.js";
import { lookUp } from "./gateway.js";
import { whyUnanswered } from "./run-coverage.js";

const MOST_NAMED_MISSING = 20;

/** `hit` is undefined when none is chosen. */
export function offerLookup(hit, { token, options }) {
  // An answer that comes after another hit was chosen goes into an element that is no longer shown.
  const outcome = html("div", { role: "status" });
  const button = html("button", { class: "link" }, `Which labs hold ${hit?.peptide}?`);
  button.onclick = async () => {
    outcome.replaceChildren("Asking every lab…");
    try {
      outcome.replaceChildren(...describe(await lookUp(token, hit.peptide, options.deadline_ms, options.where), options.where));
    } catch (error) {
      outcome.replaceChildren(error.message);
    }
  };
  byId("lookup").replaceChildren(...(hit ? [button, outcome] : []));
}

/** The answer about one peptide. */
export function describe(answer, where) {
  const { status, coverage, labs, other_forms = [], contacts = {}, warnings = [] } = answer;
  const covered = Object.keys(coverage.covered).length;
  if (covered === 0) return [html("p", { class: "warning" }, `No lab answered. ${whyUnanswered(answer)}`)];
  if (labs.length === 0 && warnings.length > 0 && status === "complete") return [html("p", { class: "warning" }, `The peptide may be misspelt. ${warnings.join(" ")}`)];
  const isDoubtful = Boolean(where) && labs.length + other_forms.length === 0;
  const summary = [
    isDoubtful ? `No deposit that the filter keeps has it, at the ${counted(covered, "lab")} covered. ${FILTER_DOUBT}` :
      `${status === "complete" ? "Complete" : "Partial"}: it is at ${grouped(labs.length)} of the ${counted(covered, "lab")} covered.`,
    other_forms.length > 0 ? `Other forms of its sequence are at ${grouped(other_forms.length)}.` : "",
    gapsOf(Object.entries(coverage.missing), coverage.stale_members),
    filterNote(where),
    ...warnings,
  ];
  const labOf = (count) => labWith(count.lab, countsInWords(countsOf(count, answer)));
  const rows = [...labs].sort((a, b) => b.spectra - a.spectra).map((count) => [labOf(count), grouped(count.spectra), contacts[count.lab] ?? ""]);
  const others = other_forms.flatMap((count) =>
    Object.entries(count.forms).map(([form, spectra], i) => [i === 0 ? labOf(count) : count.lab, form, grouped(spectra), contacts[count.lab] ?? ""]));
  return [
    html("p", { class: status === "complete" && !isDoubtful ? "" : "warning" }, summary.filter(Boolean).join(" ")),
    tableOf(["Lab", "Spectra", "Contact"], rows),
    tableOf(["Lab", "Other form", "Spectra", "Contact"], others),
  ];
}

/** A lab's name, with the words of some contexts below it. */
export const labWith = (lab, words) => (words ? html("span", {}, lab, html("small", { class: "context" }, words)) : lab);

/** `missing` has each lab with its reason. */
export function gapsOf(missing, hasStaleMembers) {
  const named = missing.slice(0, MOST_NAMED_MISSING).map(([lab, why]) => `${lab} (${why})`);
  if (missing.length > MOST_NAMED_MISSING) named.push("…");
  return [
    missing.length > 0 ? `${grouped(missing.length)} missing, which may hold it too: ${named.join(", ")}.` : "",
    hasStaleMembers ? "A lab that has just joined may be unlisted." : "",
  ].filter(Boolean).join(" ");
}

export function tableOf(columns, rows) {
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));
  const table = html("table", {}, html("thead", {}, row("th", columns)), html("tbody", {}, ...rows.map((cells) => row("td", cells))));
  return rows.length > 0 ? html("div", { class: "scrolls" }, table) : "";
}
