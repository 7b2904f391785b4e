// Calls to the gateway that served this page.

const ATTEMPTS = 6;
const TRAVEL_TIME_MS = 5000;

class Refusal extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** A gateway breaks a long answer off rather than finish it late. */
class CutShort extends Error {}

async function call(path, token, timeoutMs, request) {
  let response;
  try {
    response = await fetch(path, {
      ...request,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      signal: AbortSignal.timeout(timeoutMs),
    });
    if (response.ok) return await response.json();
    const problem = await response.json().catch(() => ({ detail: response.statusText }));
    const refusal = new Refusal(response.status, problem.detail);
    refusal.retryAfter = Number(response.headers.get("Retry-After"));
    throw refusal;
  } catch (error) {
    if (error instanceof Refusal) throw error;
    if (response?.ok && error instanceof TypeError) throw new CutShort("The answer was cut short. Raise the deadline in the settings.");
    throw new Error(`The gateway gave no answer (${error.message}). Try again, or use another.`);
  }
}

/** Other settings would hide a match's rivals. */
const canBeJudged = ({ k, distinct, min_score }) => k === 10 && distinct === "peptide" && min_score === 0;

/** Searches one batch, and waits its turn when the gateway is busy. A late answer is dropped. */
export async function search(token, spectra, options) {
  const path = canBeJudged(options) ? "v1/identify" : "v1/search";
  for (let attempt = 1, lateAnswers = 0; ; attempt++) {
    try {
      // The gateway does not count the way there and back, so after a late answer it is given less time.
      const deadline_ms = Math.ceil((options.deadline_ms * (8 - Math.min(lateAnswers, 4))) / 8);
      const request = { method: "POST", body: JSON.stringify({ ...options, deadline_ms, spectra }) };
      const sent = performance.now();
      const answer = await call(path, token, options.deadline_ms + TRAVEL_TIME_MS, request);
      if (performance.now() - sent <= options.deadline_ms) return answer;
      lateAnswers++;
      if (attempt === ATTEMPTS) throw new Error("The answers came after the deadline. Raise it in the settings.");
    } catch (error) {
      if (error instanceof CutShort && attempt < ATTEMPTS) {
        lateAnswers++;
        continue;
      }
      if (!error.retryAfter || attempt === ATTEMPTS) throw error;
      await new Promise((wake) => setTimeout(wake, error.retryAfter * 1000 * (1 + Math.random())));
    }
  }
}

/** The labs that hold a peptide. A late answer is dropped. */
export function lookUp(token, peptide, deadline_ms) {
  return call(`v1/peptides?${new URLSearchParams({ peptide, deadline_ms })}`, token, deadline_ms);
}

/** For the winners of a whole file, in their order. */
export async function qValuesOf(token, winners) {
  const request = { method: "POST", body: JSON.stringify({ winners }) };
  return (await call("v1/q-values", token, TRAVEL_TIME_MS, request)).results;
}

/** Whether the mesh has `generated_data`, and the page a `generated_example`. */
export const aboutMesh = () => call("web/about.json", "", TRAVEL_TIME_MS);

/** The peaks of a hit. Refused with 403 unless its lab has chosen to show them. */
export function peaksOf(token, { lab, deposit, index }) {
  return call(`v1/peaks?${new URLSearchParams({ lab, deposit, index })}`, token, TRAVEL_TIME_MS);
}

/** A peptide's `sequence`, and its `modifications` with their positions and masses. */
export function compositionOf(token, proforma) {
  return call(`web/peptide.json?${new URLSearchParams({ proforma })}`, token, TRAVEL_TIME_MS);
}
