// Calls to the gateway that served this page.

import { conditionsOf } from "./context.js";

const ATTEMPTS = 6;
const TRAVEL_TIME_MS = 5000;
/** A whole run's winners, or a proteome, can be some megabytes. */
const LONG_CALL_MS = 60_000;

class Refusal extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** A gateway breaks a long answer off rather than finish it late. */
class CutShort extends Error {}

/** The network may be back in a moment. */
class NoAnswer extends Error {
  retryAfter = 1;
}

async function call(path, token, timeoutMs, request = {}) {
  let response;
  try {
    response = await fetch(path, {
      ...request,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      signal: AbortSignal.any([AbortSignal.timeout(timeoutMs), request.signal].filter(Boolean)),
    });
    if (response.ok) return await response.json();
    const problem = await response.json().catch(() => ({ detail: `A proxy in front of the gateway answered with the status ${response.status}. Try again in a minute, or tell your administrator.` }));
    const refusal = new Refusal(response.status, problem.detail);
    refusal.fits = problem.fits;
    refusal.retryAfter = problem.fits ? 0 : Number(response.headers.get("Retry-After"));
    throw refusal;
  } catch (error) {
    request.signal?.throwIfAborted();
    if (error instanceof Refusal) throw error;
    if (response?.ok && error instanceof TypeError) throw new CutShort("The answer was cut short. Raise the deadline in the settings.");
    throw new NoAnswer(error.name === "TimeoutError" ? "The gateway gave no answer in time. On a slow line, raise the deadline in the settings." :
      "The gateway gave no answer. Check your network, and try again.");
  }
}

/** Waits its turn when the gateway is busy or out of reach. */
async function patiently(ask, signal) {
  for (let attempt = 1; ; attempt++) {
    try {
      const answer = await ask();
      signal?.throwIfAborted();
      return answer;
    } catch (error) {
      if (!error.retryAfter || attempt === ATTEMPTS) throw error;
      await new Promise((wake) => setTimeout(wake, error.retryAfter * 1000 * (1 + Math.random())));
    }
  }
}

/** Posts `body` until an answer comes within its deadline. A late answer is dropped. */
async function inTime(path, token, body, signal) {
  for (let lateAnswers = 0; lateAnswers < ATTEMPTS; lateAnswers++) {
    // The gateway does not count the way there and back, so after a late answer it is given less time.
    const deadline_ms = Math.ceil((body.deadline_ms * (8 - Math.min(lateAnswers, 4))) / 8);
    const request = { method: "POST", body: JSON.stringify({ ...body, deadline_ms }), signal };
    const sent = performance.now();
    try {
      const answer = await call(path, token, body.deadline_ms + TRAVEL_TIME_MS, request);
      if (performance.now() - sent <= body.deadline_ms) return answer;
    } catch (error) {
      if (!(error instanceof CutShort)) throw error;
    }
  }
  throw new Error("No lab answered in time: the answers came after the deadline. Raise it in the settings.");
}

/** The labs that hold a peptide. A late answer is dropped. */
export function lookUp(token, peptide, deadline_ms, where) {
  const chosen = where ? { where: conditionsOf(where).join(";") } : { context: true };
  return call(`v1/peptides?${new URLSearchParams({ peptide, deadline_ms, ...chosen })}`, token, deadline_ms);
}

/** What the mesh holds. It costs no budget, because no lab is asked about a spectrum without peaks. */
export async function currentCoverage(token, deadline_ms, signal) {
  const request = { spectra: [{ precursor_mz: 500, mz: [], intensity: [] }], deadline_ms };
  return (await patiently(() => inTime("v1/search", token, request, signal), signal)).coverage;
}

/** For the winners of a whole file, in their order. */
export async function qValuesOf(token, winners, signal) {
  const request = { method: "POST", body: JSON.stringify({ winners }), signal };
  return (await patiently(() => call("v1/q-values", token, LONG_CALL_MS, request), signal)).results;
}

/** Whether the mesh has `generated_data`, and the page a `generated_example`. `terms` has the names of ontologies' terms. */
export const aboutMesh = () => call("web/about.json", "", TRAVEL_TIME_MS);

/** The peaks of a hit. Refused with 403 unless its lab has chosen to show them. */
export function peaksOf(token, { lab, deposit, index }) {
  return call(`v1/peaks?${new URLSearchParams({ lab, deposit, index })}`, token, TRAVEL_TIME_MS);
}

/** A peptide's `sequence`, and its `modifications` with their positions and masses. */
export function compositionOf(token, proforma) {
  return call(`web/peptide.json?${new URLSearchParams({ proforma })}`, token, TRAVEL_TIME_MS);
}

/** The labs that hold any form of up to 2,000 sequences. */
export function lookUpSequences(token, sequences, deadline_ms, where, signal, labs) {
  return patiently(() => inTime("v1/peptides", token, { sequences, deadline_ms, where, labs, context: true }, signal), signal);
}

/** The `proteins` of `request.fasta`, each with its peptides. */
export function digestOf(token, request, signal) {
  return patiently(() => call("v1/digest", token, LONG_CALL_MS, { method: "POST", body: JSON.stringify(request), signal }), signal);
}

/** Lab to a mark of the deposits that the filter keeps there. */
export async function filterMarks(token, options, signal, as_of) {
  const { where, deadline_ms } = options;
  if (!where) return {};
  return (await patiently(() => inTime("v1/filter-marks", token, { spectra: [], where, deadline_ms, as_of }, signal), signal)).labs;
}
