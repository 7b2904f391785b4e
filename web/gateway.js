// Calls to the gateway that served this page.

import { conditionsOf } from "./context.js";
import { decide, loaded } from "./engine.js";
import { replyOf } from "./posting.js";

const TRAVEL_TIME_MS = 5000;
/** A whole run's winners, or a proteome, can be some megabytes. */
const LONG_CALL_MS = 60_000;

/** `end` is what the engine calls it, and `problem` is the body of a refusal. */
const failure = (message, end, problem) => Object.assign(new Error(message), { end, problem, status: problem?.status });

async function call(path, token, timeoutMs, request = {}) {
  let [response, problem] = [];
  try {
    response = await fetch(path, {
      ...request,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      signal: AbortSignal.any([AbortSignal.timeout(timeoutMs), request.signal].filter(Boolean)),
    });
    if (response.ok) return await response.json();
    problem = await response.json().catch(() => ({ detail: `A proxy in front of the gateway answered with the status ${response.status}. Try again in a minute, or tell your administrator.` }));
  } catch (error) {
    request.signal?.throwIfAborted();
    if (error.name === "TimeoutError") throw failure("The gateway gave no answer in time. On a slow line, raise the deadline in the settings.", "timed_out");
    // A gateway breaks a long answer off rather than finish it late.
    if (response?.ok && error instanceof TypeError) throw failure("The answer was cut short. Raise the deadline in the settings.", "cut_short");
    throw failure("The gateway gave no answer. Check your network, and try again.", { unreachable: "" });
  }
  throw failure(problem.detail, replyOf(response.status, response.headers.get("Retry-After") ?? ""), { ...problem, status: response.status });
}

/** Posts `body` until an answer comes, within its deadline if it has one. The engine says when to try again, and when to give up. */
async function patiently(path, token, body, signal) {
  const { deadline_ms } = body;
  await loaded();
  for (let next = decide({ attempt: { deadline_ms } }); ; ) {
    const request = { method: "POST", body: JSON.stringify({ ...body, deadline_ms: next.shortened_ms ?? deadline_ms }), signal };
    const sent = performance.now();
    try {
      const answer = await call(path, token, next.timeout_ms ?? LONG_CALL_MS, request);
      signal?.throwIfAborted();
      if (performance.now() - sent <= (deadline_ms ?? Infinity)) return answer;
      throw failure("No lab answered in time: the answers came after the deadline. Raise it in the settings.", "late");
    } catch (error) {
      signal?.throwIfAborted();
      next = decide({ attempt: { tries: next.tries, deadline_ms, failed: [error.end, JSON.stringify(error.problem ?? null)] } });
      if (!next) throw error;
    }
    await new Promise((wake) => setTimeout(wake, next.pause_ms));
  }
}

/** The labs that hold a peptide. A late answer is dropped. */
export function lookUp(token, peptide, deadline_ms, where) {
  const chosen = where ? { where: conditionsOf(where).join(";") } : { context: true };
  return call(`v1/peptides?${new URLSearchParams({ peptide, deadline_ms, ...chosen })}`, token, deadline_ms);
}

/** What the mesh holds. It costs no budget, because no lab is asked about a spectrum without peaks. */
export async function currentCoverage(token, deadline_ms, signal) {
  const request = { spectra: [{ precursor_mz: 500, mz: [], intensity: [] }], deadline_ms };
  return (await patiently("v1/search", token, request, signal)).coverage;
}

/** For the winners of a whole file, in their order. */
export async function qValuesOf(token, winners, signal) {
  return (await patiently("v1/q-values", token, { winners }, signal)).results;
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
export function lookUpSequences(token, request, signal) {
  return patiently("v1/peptides", token, request, signal);
}

/** The `proteins` of `request.fasta`, each with its peptides. */
export function digestOf(token, request, signal) {
  return patiently("v1/digest", token, request, signal);
}

/** Lab to a mark of the deposits that the filter keeps there. */
export async function filterMarks(token, options, signal, as_of) {
  const { where, deadline_ms } = options;
  if (!where) return {};
  return (await patiently("v1/filter-marks", token, { spectra: [], where, deadline_ms, as_of }, signal)).labs;
}
