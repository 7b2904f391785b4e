// The network and the timers for the command's run client, which decides what is sent, and when.

import { packed, withEngine } from "./engine.js";

/** @import { Ask, Listeners } from "./engine.js" */
/** @import { Answer, Options, Spectrum } from "./types.js" */
/** @typedef {{ticket: number, url: string, timeout_ms: number, is_gzip: boolean}} Request */
/** @typedef {{note: object, body?: ArrayBuffer}} Outcome */
/** @typedef {{options: Options, token: string, signal: AbortSignal}} How */
/** @typedef {(batches: Spectrum[][], onProgress?: (share: number) => void) => Promise<void>} SearchAll */

/** With their decoys, so many fill a request. */
const BATCH_SPECTRA = 100;

/** @param {Spectrum[]} spectra */
export const batchesOf = (spectra) =>
  Array.from({ length: Math.ceil(spectra.length / BATCH_SPECTRA) }, (_, i) => spectra.slice(i * BATCH_SPECTRA, (i + 1) * BATCH_SPECTRA));

/** Browsers open six connections of HTTP/1. A further request would use up its deadline in their queue. */
function mostInFlight() {
  const [page] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  return /^h[23]/.test(page?.nextHopProtocol) ? 64 : 6;
}

/**
 * @param {Spectrum[][]} batches
 * @param {How} how
 * @param {(answer: Answer) => void} onAnswer In the order of the spectra. A batch may come in several parts.
 */
export async function searchBatches(batches, how, onAnswer) {
  if (batches.length === 0) return;
  await withRunClient(how, { answer: onAnswer }, async ({ ask, settings, searchAll }) => {
    await ask({ start: settings });
    await searchAll(batches);
  });
}

/**
 * Gives `work` an engine whose requests are sent. It starts that with the `settings`.
 * @param {How} how
 * @param {Listeners} listeners
 * @param {(client: {ask: Ask, settings: object, searchAll: SearchAll}) => Promise<void>} work
 */
export async function withRunClient({ options, token, signal }, listeners, work) {
  const ended = new AbortController();
  const stop = AbortSignal.any([signal, ended.signal]);
  /** @type {Outcome[]} */
  const outcomes = [];
  /** @type {(value?: unknown) => void} */
  let wake = () => {};
  stop.onabort = () => wake();
  /** @type {(request: Request, body: ArrayBuffer) => Promise<void>} */
  const send = async (request, body) => {
    outcomes.push(await post(request, body, token, stop));
    wake();
  };
  /** @type {(ask: Ask) => SearchAll} */
  const searchingBy = (ask) => async (batches, onProgress) => {
    for (let added = 0; ; ) {
      const outcome = outcomes.shift();
      if (outcome) await ask({ note: outcome.note }, outcome.body);
      const { wait_ms, has_room, is_idle } = await ask("turn");
      if (has_room && added < batches.length) {
        const [outlines, peaks] = packed(batches[added++]);
        await ask({ add: outlines }, peaks);
        onProgress?.(added / batches.length);
      } else if (is_idle) {
        return;
      } else if (outcomes.length === 0 && wait_ms !== 0) {
        await new Promise((resolve) => {
          wake = resolve;
          if (wait_ms !== null) setTimeout(resolve, Math.ceil(wait_ms));
        });
      }
    }
  };
  const request = JSON.stringify({ ...options, context: true, spectra: [] });
  const settings = { request, gateway: new URL(".", location.href).href, parallel: mostInFlight() };
  await withEngine({ ...listeners, request: send }, signal, (ask) => work({ ask, settings, searchAll: searchingBy(ask) })).finally(() => ended.abort());
}

/**
 * @param {Request} request
 * @param {ArrayBuffer} bytes
 * @param {string} token
 * @param {AbortSignal} stop
 * @returns {Promise<Outcome>}
 */
async function post({ ticket, url, timeout_ms, is_gzip }, bytes, token, stop) {
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json", ...(is_gzip && { "Content-Encoding": "gzip" }) };
  const [sent, timeout] = [performance.now(), AbortSignal.timeout(timeout_ms)];
  let response, body, end;
  try {
    response = await fetch(url, { method: "POST", headers, body: bytes, signal: AbortSignal.any([stop, timeout]) });
    body = await response.arrayBuffer();
    const seconds = response.headers.get("Retry-After") ?? "";
    end = { reply: { status: response.status, retry_after: /^\d{1,9}$/.test(seconds) ? Number(seconds) : null } };
  } catch (error) {
    end = timeout.aborted ? "timed_out" : response?.ok ? "cut_short" : { unreachable: String(error) };
  }
  return { note: { ticket, took_ms: performance.now() - sent, end }, body };
}
