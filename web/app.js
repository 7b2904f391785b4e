// The page's controls: getting spectra in, starting and stopping their search, and saving it.

import { closeCard } from "./card.js";
import { checkedFilter, filterNote, learnTerms, whereOf } from "./context.js";
import { showCoverage } from "./coverage.js";
import { byId, counted, grouped } from "./dom.js";
import { saveTable } from "./download.js";
import { fileOfPasted, isFasta, readFile } from "./files.js";
import { aboutMesh, filterMarks } from "./gateway.js";
import { offerLookups } from "./lookup-form.js";
import { showResult, showVerdict } from "./result.js";
import { identityOf, Run } from "./run.js";
import { forgetSavedRun, savedFile, savedNote } from "./saved-run.js";
import { showSightings } from "./sightings.js";
import { SpectrumList } from "./spectrum-list.js";
import { commandOf, fileNameOf, hitTable, matchTable } from "./tables.js";
import { showVariants } from "./variants.js";

const REDRAW_MS = 300;
/** The settings' form as it was when the saved run last went on. */
const RUN_SETTINGS = "options of the run";
/** A longer round trip leaves the labs too little of the default deadline. */
const LONGEST_USUAL_TRIP_MS = 500;

const list = new SpectrumList((result, by) => {
  showResult(result, by !== "arrow");
  showCoverage(run, result);
  if (by === "pointer" && matchMedia("(max-width: 800px)").matches) byId("result").scrollIntoView();
});
const about = aboutMesh().catch(() => ({}));
about.then(({ terms }) => learnTerms(terms));
/** The search on show, or null. */
let run = null;
/** Ends the work that the user asked for last. */
let latest = new AbortController();
let lacksToken = false;
/** Peaks have been typed or searched since a file was last chosen. */
let wantsPasted = true;

function say(id, text) {
  byId(id).textContent = text;
  byId(id).hidden = !text;
}

/** The engine's advice names the command's flags. */
const forThePage = (message) => message.replace("--deadline-ms", "deadline in the settings")
  .replace("check the address in --url", "a proxy in front of it may have lost it. Try again in a minute, or tell your administrator");

/** Runs one of the user's requests, in place of the one before. */
async function attend(work) {
  latest.abort();
  const { signal } = (latest = new AbortController());
  say("error", "");
  lacksToken = false;
  try {
    await work(signal);
  } catch (error) {
    if (signal.aborted) return;
    say("error", forThePage(error.message));
    lacksToken = error.status === 401 || error.status === 403;
    if (lacksToken) byId("token").focus({ preventScroll: true });
    byId("error").scrollIntoView({ block: "nearest" });
  }
}

/** Nothing of one file may stay on show beside another's messages. */
function forget() {
  run = null;
  list.show([]);
  say("notice", "");
  byId("notice").classList.remove("warning");
  byId("result").hidden = byId("variants").hidden = byId("spectra-card").hidden = true;
  closeCard(byId("sightings"));
  byId("list-controls").reset();
}

/** It reads to the end first, and searches nothing of a file that is cut off. */
async function open(file, signal, notes = []) {
  const spectra = [];
  const problems = [];
  let digest, warnings, misfits;
  // Whoever chooses a file beside a finished result wants a new search.
  if (run?.isFinished) forgetSavedRun();
  forget();
  try {
    ({ digest, warnings, misfits } = await readFile(file, (entries) => {
      for (const { spectrum, problem } of entries) {
        if (spectrum) spectra.push(spectrum);
        else problems.push(problem);
      }
      say("notice", `Reading ${file.name}… ${counted(spectra.length, "spectrum", "spectra")} so far.`);
    }, signal));
  } catch (error) {
    if (signal.aborted) return;
    say("notice", "");
    const why = (await isFasta(file)) ? "For a FASTA file, open “Look up a peptide or proteins”." :
      error.message + (/cut off|damaged/.test(error.message) ? "\nCopy or convert it again." : "");
    throw new Error(`${file.name} cannot be read, and nothing was searched.\n${why}`, { cause: error });
  }
  if (signal.aborted) return;
  notes.push(...warnings.slice(0, 5));
  if (problems.length > 0) {
    notes.push(`${counted(problems.length, "entry was", "entries were")} left out:`, ...problems.slice(0, 5));
    if (/"[^"]*\d,\d/.test(problems[0])) notes.push("Write numbers with decimal points.");
  }
  if (savedNote()?.hasAnswers && savedNote().identity.includes(digest) && savedNote().identity !== identityOf({ source: { digest }, options: chosenOptions(), token: typedToken() })) {
    notes.push("The settings have changed since this file was last searched, so it starts afresh.");
  }
  say("notice", spectra.length > 0 ? notes.join("\n") : "");
  byId("notice").classList.toggle("warning", problems.length + warnings.length > 0);
  if (spectra.length === 0) throw new Error([`${file.name} has no MS2 spectrum that can be searched.`, ...notes].join("\n"));
  await start({ name: file.name, file, digest, spectra, leftOut: problems.length, misfits }, signal);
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
    where: whereOf(form.where),
  };
}

/** Puts a run with no results on show, for the token and the settings that the page shows. */
function prepare(source) {
  run = new Run(source, chosenOptions(), typedToken());
  list.show(run.results);
  byId("result").hidden = byId("variants").hidden = true;
  closeCard(byId("sightings"));
  byId("spectra-card").hidden = false;
  byId("run-name").textContent = source.name;
  showRun();
}

const isAsChosen = () => run.isFor(chosenOptions(), typedToken());

function start(source, signal) {
  prepare(source);
  byId("progress").scrollIntoView({ block: "nearest" });
  return goOn(signal);
}

function checkSettings() {
  checkedFilter(chosenOptions().where);
  const wrong = byId("options").querySelector("input:invalid");
  if (wrong) {
    byId("settings").open = true;
    byId("go-on").hidden = true;
    throw new Error(`Correct the setting “${wrong.parentElement.textContent.trim()}”, and search again. ${wrong.title || wrong.validationMessage}`);
  }
}

async function goOn(signal) {
  checkSettings();
  checkedToken();
  if (!isAsChosen()) prepare(run.source);
  sessionStorage.setItem(RUN_SETTINGS, new URLSearchParams(new FormData(byId("options"))));
  const mine = run;
  let drawn = -Infinity;
  mine.isWorking = true;
  byId("variants").hidden = true;
  showRun();
  try {
    await mine.goOn(chosenOptions().deadline_ms, signal, () => {
      if (performance.now() - drawn < REDRAW_MS) return;
      showRun();
      drawn = performance.now();
    });
  } finally {
    // Work that was overtaken must not call its successor stopped.
    if (!signal.aborted) {
      mine.isWorking = false;
      showRun();
    }
  }
}

function showRun() {
  const { results, source, coverage, isWorking, isFinished } = run;
  const isStopped = !isWorking && !isFinished;
  byId("progress").textContent = (isStopped ? "Stopped: " : "") +
    `${grouped(results.length - coverage.unanswered)} of ${grouped(source.spectra.length)} searched` +
    (coverage.isComplete ? "" : ", with partial coverage") +
    (coverage.isUneven ? ", not all against the same deposits" : "") +
    (run.restored > 0 ? `, ${grouped(run.restored)} of them earlier` : "") +
    (source.leftOut > 0 ? `, ${grouped(source.leftOut)} left out` : "") +
    (run.unchecked.length > 0 ? `. Earlier hits may have been withdrawn since at ${counted(run.unchecked.length, "missing lab")}, such as ${run.unchecked[0]}` : "");
  byId("progress").classList.toggle("warning", isStopped || !coverage.isComplete || source.leftOut > 0);
  const buttons = ["stop", "go-on", "download-table"].map((id) => byId(id));
  const focused = buttons.find((button) => button === document.activeElement);
  byId("stop").hidden = !isWorking;
  byId("go-on").hidden = isWorking || (isFinished && coverage.isComplete);
  showSettings();
  byId("download-table").hidden = isWorking;
  if (focused?.hidden) buttons.find((button) => !button.hidden).focus({ preventScroll: true });
  byId("download-matches").hidden = isWorking || !isFinished || !results[0].assessment;
  byId("download-table").title = `The table of: ${commandOf(run, "search")}`;
  byId("download-matches").title = `psms.tsv of: ${commandOf(run, "identify")}`;
  byId("sightings-hint").hidden = isWorking || results.length === 0 || source.spectra.length === 1;
  byId("variants-hint").hidden = byId("download-matches").hidden;
  byId("isotope-hint").hidden = byId("download-matches").hidden || String(run.options.isotope_errors) !== "0";
  list.draw();
  if (results.length === 0) return;
  if (!list.chosen) list.chooseBest();
  showVerdict();
  showCoverage(run, list.chosen);
}

function showSettings() {
  const { precursor_ppm, precursor_da, fragment_ppm, fragment_da, isotope_errors, where } = run.options;
  const within = (ppm, da) => (ppm === undefined ? `${da} m/z` : `${ppm} ppm`);
  say("run-settings", `Precursors within ${within(precursor_ppm, precursor_da)}, fragments within ${within(fragment_ppm, fragment_da)}, ` +
    `isotope errors ${isotope_errors.join(", ")}. ${filterNote(where)}`);
  byId("other-settings").hidden = isAsChosen();
  byId("go-on").textContent = !isAsChosen() ? "Start afresh" : run.isFinished ? "Ask the missing labs again" : "Go on";
}

function findVariants(fasta, signal) {
  if (!isAsChosen()) throw new Error("The form has other settings than this search. Search again first.");
  checkSettings();
  return showVariants(byId("variants"), run, fasta, { options: chosenOptions(), token: run.token, signal });
}

async function openExample(signal) {
  wantsPasted = false;
  const notes = (await about).generated_example ? ["This example was generated, not measured."] : [];
  const file = new File([await (await fetch("web/example.mgf", { signal })).blob()], "example.mgf");
  await open(file, signal, notes);
}

const typedToken = () => byId("token").value.trim();

function checkedToken() {
  const typed = typedToken();
  if (/^[!-~]+$/.test(typed)) return typed;
  const advice = typed ? "The token has a space, a curly quote or another letter that no token has. Copy it again." :
    "Enter your token at the top right, and the search will start.";
  throw Object.assign(new Error(advice), { status: 401 });
}

/** Nothing that one token has found stays on show, or can be asked about, under another. */
function noteToken() {
  if (typedToken() === (sessionStorage.getItem("token") ?? "")) return;
  sessionStorage.setItem("token", typedToken());
  if (savedNote() && !run) say("notice", "");
  forgetSavedRun();
  sessionStorage.removeItem("paste-form");
  lookups.forgetAnswer();
  if (!run) return;
  latest.abort();
  if (run.results.length > 0) say("error", "The token has changed, so the results of the earlier one were cleared.");
  prepare(run.source);
}

/** A new token restarts nothing but a search that was waiting for one. */
function useToken() {
  noteToken();
  if (typedToken()) lookups.resume();
  if (lacksToken && run && typedToken()) attend(goOn);
}

/** A link may carry the token after `#`, which browsers send to nobody. It leaves the address bar at once. */
function takeLinkedToken() {
  const linked = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!linked) return;
  history.replaceState(null, "", location.pathname);
  byId("token").value = linked;
  useToken();
}

/** A form outlasts a reload. It is then shown open, so that no earlier setting is used unseen. */
function remember(form) {
  const saved = new URLSearchParams(sessionStorage.getItem(form.id) ?? "");
  for (const [name, value] of saved) if (form.elements[name]) form.elements[name].value = value;
  form.parentElement.open = saved.size > 0;
  form.addEventListener("input", () => sessionStorage.setItem(form.id, new URLSearchParams(new FormData(form))));
}

function searchPasted() {
  wantsPasted = true;
  attend(async (signal) => {
    if (run?.isWorking) stop();
    if (run?.results.length > 0) await checkBeforeClearing(signal);
    if (run?.isFinished) forgetSavedRun();
    forget();
    await open(fileOfPasted(Object.fromEntries(new FormData(byId("paste-form")))), signal);
    if (!signal.aborted) byId("verdict").scrollIntoView({ block: "nearest" });
  });
}

/** A mistake in the settings must not cost the result on show. Only the gateway knows all mistakes of a filter. */
async function checkBeforeClearing(signal) {
  checkSettings();
  await filterMarks(checkedToken(), chosenOptions(), signal);
}

function searchAgain() {
  if (!run) return;
  attend(async (signal) => {
    if (run.isWorking) stop();
    if (run.results.length > 0) await checkBeforeClearing(signal);
    forgetSavedRun();
    await start(run.source, signal);
  });
}

function stop() {
  run.isWorking = false;
  showRun();
}

/** After a reload, the settings are those of the saved run, and one that had finished is shown again. */
async function bringRunBack() {
  const note = savedNote();
  if (!note?.hasAnswers) return;
  if (!note.isFinished) return say("notice", `The search of ${note.name} was interrupted. Choose that file again, and it goes on where it stopped.`);
  wantsPasted = false;
  await attend(async (signal) => {
    const file = await savedFile();
    if (signal.aborted) return;
    if (file) await open(file, signal);
    else say("notice", `Choose ${note.name} again to see its result. Where your browser has kept the answers, that costs no budget.`);
  });
}

/** The deadline runs in the browser, so it must allow for a slow line. */
function allowForTheLine() {
  const [{ requestStart, responseEnd }] = performance.getEntriesByType("navigation");
  const [field, trip] = [byId("options").elements.deadline_ms, responseEnd - requestStart];
  if (trip > LONGEST_USUAL_TRIP_MS) field.value = Math.min(field.max, 1000 * Math.ceil((Number(field.defaultValue) + 3 * trip) / 1000));
}

const lookups = offerLookups(byId("lookup-form"), byId("found"), () => ({ token: checkedToken(), deadline_ms: chosenOptions().deadline_ms, where: checkedFilter(chosenOptions().where) }));
byId("token").value = sessionStorage.getItem("token") ?? "";
takeLinkedToken();
if (savedNote()?.hasAnswers) sessionStorage.setItem("options", sessionStorage.getItem(RUN_SETTINGS) ?? "");
allowForTheLine();
remember(byId("options"));
remember(byId("paste-form"));
bringRunBack();
// The filter stands outside its form, so its events do not reach that.
byId("options").elements.where.oninput = () => byId("options").dispatchEvent(new Event("input"));
window.onhashchange = takeLinkedToken;
byId("token").onchange = useToken;
byId("token").oninput = (event) => {
  if (event.inputType === "insertFromPaste") useToken();
  else noteToken();
};
byId("options").addEventListener("input", () => run && showSettings());
// The browser cannot show its objection to a hidden field.
byId("options").addEventListener("invalid", () => (byId("settings").open = true), { capture: true });
byId("use-settings").onclick = searchAgain;
byId("options").onsubmit = (event) => {
  event.preventDefault();
  if (wantsPasted && byId("paste").open && byId("paste-form").elements.peaks.value.trim()) searchPasted();
  else searchAgain();
};
byId("with-isotopes").onclick = () => {
  byId("options").elements.isotope_errors.value = "0, 1, 2";
  byId("options").dispatchEvent(new Event("input"));
  searchAgain();
};
byId("see-all").onclick = () => showSightings(byId("sightings"), `the spectra of ${run.source.name}`, run.source, run);
byId("see-one").onclick = () => {
  const { spectrum } = list.chosen;
  showSightings(byId("sightings"), spectrum.id, { ...run.source, spectra: [spectrum], leftOut: 0 }, run);
};
byId("find-variants").onclick = () => byId("variants-fasta").click();
byId("variants-fasta").onchange = ({ target }) => {
  const [fasta] = target.files;
  if (fasta) attend((signal) => findVariants(fasta, signal));
  target.value = "";
};
byId("go-on").onclick = () => attend(goOn);
byId("stop").onclick = () => attend(stop);
byId("download-table").onclick = () => saveTable(fileNameOf(run, "hits"), hitTable(run));
byId("download-matches").onclick = () => saveTable(fileNameOf(run, "psms"), matchTable(run));
byId("example").onclick = () => attend(openExample);
about.then(({ generated_data }) => (byId("generated").hidden = !generated_data));
byId("paste-form").onsubmit = (event) => {
  event.preventDefault();
  searchPasted();
};
byId("paste-form").addEventListener("input", () => (wantsPasted = true));

function openOnly(files) {
  const [file, count] = [files[0], files.length];
  if (count === 0) return;
  wantsPasted = false;
  attend((signal) => {
    if (count === 1) return open(file, signal);
    forget();
    throw new Error(`The page searches one file at a time, and you gave it ${count}. “spectramesh search” takes several.`);
  });
}

byId("file").onchange = ({ target }) => {
  openOnly(target.files);
  // Otherwise choosing the same file again would be no change.
  target.value = "";
};
for (const type of ["dragover", "dragleave", "drop"]) {
  window.addEventListener(type, (event) => {
    if (!event.dataTransfer.types.includes("Files")) return;
    event.preventDefault();
    document.body.classList.toggle("dragging", type === "dragover");
    if (type !== "drop") return;
    // The look-up's form keeps what is dropped on it, and leaves the search alone.
    const form = event.target.closest?.("#lookup-form");
    if (!form) return openOnly(event.dataTransfer.files);
    if (event.dataTransfer.files.length > 1) return say("error", "Drop one FASTA file at a time on the look-up.");
    (event.target.closest("label")?.querySelector("[type=file]") ?? form.elements.fasta).files = event.dataTransfer.files;
  });
}
