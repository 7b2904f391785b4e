// The page's controls: getting spectra in, searching them in batches, and choosing among them.

import { isUneven } from "./coverage.js";
import { byId, counted, grouped } from "./dom.js";
import { entriesOfFile, spectrumOfPeaks } from "./files.js";
import { aboutMesh, qValuesOf, search } from "./gateway.js";
import { showResult, showVerdict } from "./result.js";
import { SpectrumList } from "./spectrum-list.js";

/** The page is for looking at spectra one by one; whole runs are for the command line. */
const MOST_SPECTRA = 2000;
const BATCH_SPECTRA = 100;

const list = new SpectrumList(showResult);
const about = aboutMesh().catch(() => ({}));
let spectra = [];
/** Counts what the user has asked for, so that overtaken work can tell and stop. */
let latest = 0;

function say(id, text) {
  byId(id).textContent = text;
  byId(id).hidden = !text;
}

/** Runs one of the user's requests; `work` gets a function that tells whether it still matters. */
async function attend(work) {
  const mine = ++latest;
  say("error", "");
  try {
    await work(() => mine === latest);
  } catch (error) {
    if (mine !== latest) return;
    say("error", error.message);
    if (error.status === 401 || error.status === 403) byId("token").focus();
  }
}

async function open(file, isWanted, notes = []) {
  const found = [];
  const problems = [];
  say("notice", "Reading…");
  try {
    for await (const { spectrum, problem } of entriesOfFile(file)) {
      if (!isWanted()) return;
      if (found.length === MOST_SPECTRA) {
        notes.push(`Only the first ${grouped(MOST_SPECTRA)} spectra are searched here. ` +
          "For the whole run, use “spectramesh identify”.");
        break;
      }
      if (spectrum) found.push(spectrum);
      else problems.push(problem);
    }
  } catch (error) {
    notes.push(`The file could not be read to its end. ${error.message}`);
  }
  if (problems.length > 0) {
    notes.push(`${counted(problems.length, "entry was", "entries were")} left out:`, ...problems.slice(0, 5));
  }
  say("notice", notes.join("\n"));
  if (found.length === 0) throw new Error("No MS2 spectrum was found. Is this MGF or mzML?");
  spectra = found;
  await searchAll(isWanted);
}

function chosenOptions() {
  const form = Object.fromEntries(new FormData(byId("options")));
  return {
    k: Number(form.k),
    distinct: form.distinct,
    [`precursor_${form.precursor_unit}`]: Number(form.precursor),
    [`fragment_${form.fragment_unit}`]: Number(form.fragment),
    isotope_errors: form.isotope_errors.trim().split(/[, ]+/).map(Number),
    min_score: Number(form.min_score),
    deadline_ms: Number(form.deadline_ms),
  };
}

async function searchAll(isWanted) {
  if (spectra.length === 0) return;
  const token = byId("token").value.trim();
  const options = chosenOptions();
  list.clear();
  byId("result").hidden = true;
  byId("spectra-card").hidden = false;
  byId("progress").textContent = `0 of ${grouped(spectra.length)} searched`;
  if (!token) {
    byId("token").focus();
    throw new Error("Enter your token at the top right, and the search will start.");
  }
  for (let first = 0; first < spectra.length; first += BATCH_SPECTRA) {
    const batch = spectra.slice(first, first + BATCH_SPECTRA);
    const answer = await search(token, batch, options);
    if (!isWanted()) return;
    for (const [i, spectrum] of batch.entries()) {
      const [hits, assessment] = [answer.results[i].hits, answer.assessments?.[i]];
      list.results.push({ spectrum, hits, assessment, answer, options, token });
    }
    list.draw();
    byId("progress").textContent = `${grouped(list.results.length)} of ${grouped(spectra.length)} searched` +
      (list.results.some((result) => result.answer.status !== "complete") ? ", with partial coverage" : "") +
      (isUneven(list.results) ? ", not all against the same deposits" : "");
    if (first === 0) list.chooseBest();
  }

  const competed = list.results.filter((result) => result.assessment?.winner);
  if (competed.length === 0) return;
  const qValues = await qValuesOf(token, competed.map((result) => result.assessment.winner));
  if (!isWanted()) return;
  competed.forEach((result, i) => (result.qValues = qValues[i]));
  list.draw();
  showVerdict();
}

async function openExample(isWanted) {
  const notes = (await about).generated_example ? ["This example was generated, not measured."] : [];
  await open(await (await fetch("web/example.mgf")).blob(), isWanted, notes);
}

/** A link may carry the token after `#`, which browsers send to nobody. It leaves the address bar at once. */
function takeToken() {
  const linked = new URLSearchParams(location.hash.slice(1)).get("token");
  if (linked) {
    sessionStorage.setItem("token", linked);
    history.replaceState(null, "", location.pathname);
  }
  byId("token").value = sessionStorage.getItem("token") ?? "";
}

takeToken();
window.onhashchange = takeToken;
byId("token").onchange = ({ target }) => {
  sessionStorage.setItem("token", target.value);
  attend(searchAll);
};
byId("options").onsubmit = (event) => {
  event.preventDefault();
  attend(searchAll);
};
byId("example").onclick = () => attend(openExample);
about.then(({ generated_data }) => (byId("generated").hidden = !generated_data));
byId("paste-form").onsubmit = (event) => {
  event.preventDefault();
  const { peaks, precursor, charge } = Object.fromEntries(new FormData(event.target));
  attend((isWanted) => {
    if (peaks.includes("BEGIN IONS")) return open(new Blob([peaks]), isWanted);
    spectra = [spectrumOfPeaks(peaks, precursor, charge)];
    say("notice", "");
    return searchAll(isWanted);
  });
};

const openFirst = ([file]) => file && attend((isWanted) => open(file, isWanted));
byId("file").onchange = ({ target }) => {
  openFirst(target.files);
  // Otherwise choosing the same file again would be no change.
  target.value = "";
};
for (const type of ["dragover", "dragleave", "drop"]) {
  window.addEventListener(type, (event) => {
    if (!event.dataTransfer.types.includes("Files")) return;
    event.preventDefault();
    document.body.classList.toggle("dragging", type === "dragover");
    if (type === "drop") openFirst(event.dataTransfer.files);
  });
}
