// Which labs an answer covers. A few labs get a name each; thousands get a square each, and the
// missing ones are always named, grouped by their reason.

import { byId, counted, grouped, html } from "./dom.js";

const MOST_NAMED = 48;
const MOST_CONTACTS = 10;

/** Whether the results' batches did not all search the same deposits. */
export function isUneven(results) {
  const answers = [...new Set(results.map((result) => result.answer))];
  const searched = ({ era, covered, retired, retired_omitted }) => JSON.stringify([era, covered, retired, retired_omitted]);
  return new Set(answers.map(({ coverage }) => searched(coverage))).size > 1;
}

export function showCoverage(answer, hits) {
  const { covered, missing } = answer.coverage;
  const withHits = new Set(hits.map((hit) => hit.lab));
  const labs = [
    ...Object.entries(covered).map(([name, deposits]) => ({
      name,
      state: withHits.has(name) ? "hit" : "covered",
      fact: `covered, ${counted(deposits, "deposit")}`,
    })),
    ...Object.entries(missing).map(([name, why]) => ({ name, state: "missing", fact: `missing, ${why}` })),
  ].sort((a, b) => (a.name < b.name ? -1 : 1));
  const coveredCount = Object.keys(covered).length;

  const verdict = answer.status === "complete" ? "Complete" : "Partial";
  byId("status").className = `pill ${answer.status}`;
  byId("status").textContent = `${verdict}: ${grouped(coveredCount)} of ${counted(labs.length, "lab")}`;

  const key = (state, text) => [html("i", { class: `lab ${state}` }), text];
  byId("legend").replaceChildren(
    ...key("covered", `${grouped(coveredCount)} covered`),
    ...key("hit", `${withHits.size} with hits`),
    ...key("missing", `${grouped(labs.length - coveredCount)} missing`),
  );

  const show = () => {
    const wanted = byId("lab-filter").value.trim().toLowerCase();
    const found = labs.filter((lab) => lab.name.toLowerCase().includes(wanted));
    showMap(labs, new Set(found));
    byId("lab-notes").replaceChildren(...(wanted ? findings(found) : exceptions(answer.coverage, answer.contacts)));
  };
  byId("lab-filter").oninput = show;
  show();
}

function showMap(labs, found) {
  const map = byId("labs");
  const isDense = labs.length > MOST_NAMED;
  map.classList.toggle("dense", isDense);
  map.style.setProperty("--cell", `${Math.max(5, Math.min(20, Math.floor(300 / Math.sqrt(labs.length))))}px`);
  map.replaceChildren(...labs.map((lab) => {
    const style = `lab ${lab.state} ${found.has(lab) ? "" : "dimmed"}`;
    return html("span", { class: style, title: `${lab.name}: ${lab.fact}` }, isDense ? "" : lab.name);
  }));
}

const note = (title, ...items) =>
  html("p", {}, html("b", {}, title), ...items.flatMap((item) => [html("span", {}, item), " "]));

function findings(found) {
  const first = found.slice(0, 20).map((lab) => `${lab.name}: ${lab.fact}.`);
  return [note(`${counted(found.length, "lab")} found`, ...first, found.length > 20 ? "…" : "")];
}

function exceptions({ missing, retired = {}, retired_omitted = {}, declined = [], stale_members }, contacts = {}) {
  const byReason = new Map();
  for (const [lab, why] of Object.entries(missing)) byReason.set(why, [...(byReason.get(why) ?? []), lab]);
  const notes = [...byReason].map(([why, labs]) => note(`${grouped(labs.length)} missing: ${why}`, ...labs));
  for (const { detail, labs } of declined) {
    const asked = labs.slice(0, MOST_CONTACTS).map((lab) => `For ${lab}, ask ${contacts[lab] ?? "the mesh's administrator"}.`);
    notes.push(note(`Why ${counted(labs.length, "lab")} declined`, detail, ...asked));
  }
  const withdrawn = Object.entries(retired).map(([lab, deposits]) => `${lab}: ${deposits.join(", ")}`);
  for (const [lab, { count }] of Object.entries(retired_omitted)) withdrawn.push(`${lab}: ${counted(count, "deposit")} in all`);
  if (withdrawn.length > 0) notes.push(note("Retired deposits, not searched", ...withdrawn));
  if (stale_members) {
    notes.push(note("The directory is out of reach", "A lab that has just joined may be unlisted."));
  }
  return notes;
}
