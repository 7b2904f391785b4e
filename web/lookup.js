// Which labs hold the chosen hit's peptide. Labs charge for a look-up, so it waits for a click.

import { byId, counted, grouped, html } from "./dom.js";
import { lookUp } from "./gateway.js";

const MOST_NAMED_MISSING = 20;

/** `hit` is undefined when none is chosen. */
export function offerLookup(hit, { token, options }) {
  // An answer that comes after another hit was chosen goes into an element that is no longer shown.
  const outcome = html("div", { role: "status" });
  const button = html("button", { class: "link" }, `Which labs hold ${hit?.peptide}?`);
  button.onclick = async () => {
    outcome.replaceChildren("Asking every lab…");
    try {
      outcome.replaceChildren(...describe(await lookUp(token, hit.peptide, options.deadline_ms)));
    } catch (error) {
      outcome.replaceChildren(error.message);
    }
  };
  byId("lookup").replaceChildren(...(hit ? [button, outcome] : []));
}

function describe({ status, coverage, labs, contacts = {} }) {
  const covered = Object.keys(coverage.covered).length;
  const missing = Object.entries(coverage.missing).map(([lab, why]) => `${lab} (${why})`);
  const named = missing.slice(0, MOST_NAMED_MISSING).join(", ") + (missing.length > MOST_NAMED_MISSING ? ", …" : "");
  const summary = [
    `${status === "complete" ? "Complete" : "Partial"}: it is at ${grouped(labs.length)} of the ${counted(covered, "lab")} covered.`,
    missing.length > 0 ? `${grouped(missing.length)} missing, which may hold it too: ${named}.` : "",
    coverage.stale_members ? "A lab that has just joined may be unlisted." : "",
  ];
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));
  const rows = [...labs]
    .sort((a, b) => b.spectra - a.spectra)
    .map(({ lab, spectra }) => row("td", [lab, grouped(spectra), contacts[lab] ?? ""]));
  const table = html("table", {}, html("thead", {}, row("th", ["Lab", "Spectra", "Contact"])), html("tbody", {}, ...rows));
  return [html("p", {}, summary.join(" ").trim()), labs.length > 0 ? html("div", { class: "scrolls" }, table) : ""];
}
