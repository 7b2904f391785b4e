// The form that looks up a peptide or some proteins, with no spectrum. It leaves a search alone.

import { grouped, html } from "./dom.js";
import { unzipped } from "./files.js";
import { lookUp } from "./gateway.js";
import { describe } from "./lookup.js";
import { lookUpProteins } from "./protein-lookup.js";
import { describeProteins } from "./protein-map.js";

/** @import { Where } from "./types.js" */
/** @typedef {{token: string, deadline_ms: number, where?: Where}} Caller */

/**
 * @param {HTMLFormElement} form
 * @param {HTMLElement} card Where the answer goes.
 * @param {() => Caller} caller It fails if there is no token.
 * @returns {{forgetAnswer: () => void, resume: () => void}} For a new token. A look-up that had none is kept, and can be resumed.
 */
export function offerLookups(form, card, caller) {
  let latest = new AbortController();
  let lacksToken = false;
  const close = html("button", { class: "link" }, "Close");
  close.onclick = () => {
    latest.abort();
    [card.hidden, lacksToken] = [true, false];
  };
  form.onreset = () => close.click();
  form.onsubmit = async (event) => {
    event.preventDefault();
    latest.abort();
    latest = new AbortController();
    const { signal } = latest;
    const [title, outcome] = [html("h2"), html("div", { role: "status" }, "Asking every lab…")];
    card.replaceChildren(html("div", { class: "heading" }, title, close), outcome);
    [card.hidden, lacksToken] = [false, false];
    try {
      outcome.replaceChildren(...(await answerTo(new FormData(form), { ...caller(), signal }, title, outcome)));
    } catch (error) {
      if (!signal.aborted) lacksToken = error instanceof Error && "status" in error && (error.status === 401 || error.status === 403);
      outcome.replaceChildren(html("p", { class: "warning" }, error instanceof Error ? error.message : String(error)));
    }
    if (!signal.aborted) card.scrollIntoView({ block: "nearest" });
  };
  return { forgetAnswer: () => lacksToken || close.click(), resume: () => lacksToken && form.requestSubmit() };
}

/**
 * @param {FormData} form
 * @param {Caller & {signal: AbortSignal}} how
 * @param {HTMLElement} title
 * @param {HTMLElement} progress
 */
async function answerTo(form, how, title, progress) {
  const typed = String(form.get("typed")).trim();
  const [fasta, background] = ["fasta", "background"].map((name) => form.get(name)).map((file) => (file instanceof File && file.name ? file : null));
  if (Boolean(typed) === Boolean(fasta)) throw new Error("Either type a peptide or choose a FASTA file. “Clear” empties the form.");
  if (!fasta && !typed.startsWith(">")) {
    title.textContent = `Who holds ${typed}?`;
    if (typed.includes("\n") || background) throw new Error("Type one peptide. Proteins, and a background for them, need FASTA, which starts with a line such as >spike.");
    return describe(await lookUp(how.token, typed, how.deadline_ms, how.where), how.where);
  }
  title.textContent = `Who holds parts of ${fasta?.name ?? "these proteins"}?`;
  const request = {
    fasta: fasta ? await textOf(fasta) : typed,
    background: background ? await textOf(background) : undefined,
    semi_tryptic: form.has("semi_tryptic"),
  };
  /** @type {(done: number, all: number) => void} */
  const onProgress = (done, all) => progress.replaceChildren(`Asking every lab: ${grouped(done)} of ${grouped(all)} sequences…`);
  const found = await lookUpProteins(request, { ...how, onProgress });
  return describeProteins(found, fasta?.name.replace(/\..*/, "") || "proteins");
}

/** @param {File} file */
const textOf = async (file) => (await unzipped(file)).text();
