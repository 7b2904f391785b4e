// Which labs a whole run covers. A few labs get a name each; thousands get a square each, and the
// missing ones are always named, grouped by their reason.

import { byId, counted, grouped, html } from "./dom.js";
import { ADVICE } from "./run-coverage.js";

const MOST_NAMED = 48;
const MOST_CONTACTS = 10;

/** `chosen` is the result on show, whose labs with hits are marked. */
export function showCoverage(run, chosen) {
  const { coverage } = run;
  const withHits = new Set(chosen.hits.map((hit) => hit.lab));
  const labs = [
    ...[...coverage.covered].map(([name, deposits]) => ({
      name,
      state: withHits.has(name) ? "hit" : "covered",
      fact: `covered, ${counted(deposits, "deposit")}`,
    })),
    ...[...coverage.missing].map(([name, { why, spectra }]) => ({
      name,
      state: "missing",
      fact: `missing${spectra < coverage.spectra ? shareOf(spectra, coverage) : ""}, ${why}`,
    })),
  ].sort((a, b) => (a.name < b.name ? -1 : 1));
  const coveredCount = coverage.covered.size;

  const isComplete = run.isFinished && coverage.isComplete && coveredCount > 0;
  byId("status").className = `pill ${isComplete ? "complete" : run.isWorking ? "" : "partial"}`;
  byId("status").textContent = statusOf(run, `${grouped(coveredCount)} of ${counted(labs.length, "lab")}`);

  const key = (state, text) => [html("i", { class: `lab ${state}` }), text];
  byId("legend").replaceChildren(
    ...key("covered", `${grouped(coveredCount)} covered`),
    ...key("hit", `${labs.filter((lab) => lab.state === "hit").length} with hits here`),
    ...key("missing", `${grouped(labs.length - coveredCount)} missing`),
  );

  const show = () => {
    const wanted = byId("lab-filter").value.trim().toLowerCase();
    const found = labs.filter((lab) => lab.name.toLowerCase().includes(wanted));
    showMap(labs, new Set(found));
    byId("lab-notes").replaceChildren(...(wanted ? findings(found) : exceptions(coverage)));
  };
  byId("lab-filter").oninput = show;
  show();
}

function statusOf({ coverage, source, isWorking, isFinished }, labs) {
  const spectra = `${grouped(coverage.spectra)} of ${counted(source.spectra.length, "spectrum", "spectra")}`;
  if (isWorking) return `Searching: ${spectra}`;
  if (coverage.unanswered === coverage.spectra) return "No lab answered";
  if (!isFinished) return `Stopped: ${spectra}`;
  return `${coverage.isComplete ? "Complete" : "Partial"}: ${labs}`;
}

const shareOf = (spectra, coverage) =>
  coverage.spectra > 1 ? ` for ${grouped(spectra)} of ${grouped(coverage.spectra)} spectra` : "";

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

function exceptions(coverage) {
  const { missing, retired, retiredOmitted, declined, contacts } = coverage;
  const byReason = Map.groupBy(missing, ([, { why }]) => why);
  const describe = ([lab, { spectra }]) => `${lab} is missing${shareOf(spectra, coverage)}.`;
  const notes = [...byReason].map(([why, labs]) => note(`${grouped(labs.length)} missing: ${why}`, ...labs.map(describe)));
  if (byReason.has("outdated")) notes.push(note("Why labs are outdated", ADVICE.outdated));
  for (const { detail, labs } of declined.values()) {
    const asked = labs.slice(0, MOST_CONTACTS).map((lab) => `For ${lab}, ask ${contacts[lab] ?? "the mesh's administrator"}.`);
    notes.push(note(`Why ${counted(labs.length, "lab")} declined`, detail, ...asked));
  }
  const withdrawn = Object.entries(retired).map(([lab, deposits]) => `${lab}: ${deposits.join(", ")}`);
  for (const [lab, { count }] of Object.entries(retiredOmitted)) withdrawn.push(`${lab}: ${counted(count, "deposit")} in all`);
  if (withdrawn.length > 0) notes.push(note(`Retired deposits, ${coverage.isUneven ? "which some spectra may have been searched against" : "not searched"}`, ...withdrawn));
  if (coverage.hasStaleMembers) {
    notes.push(note("The directory is out of reach", "A lab that has just joined may be unlisted."));
  }
  return notes;
}
