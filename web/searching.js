// The network and the timers for the command's run client, which decides what is sent, and when.

import { packed, withEngine } from "./engine.js";

/** @import { Answer, Options, Spectrum } from "./types.js" */
/** @typedef {{ticket: number, url: string, timeout_ms: number, is_gzip: boolean}} Request */
/** @typedef {{note: object, body?: ArrayBuffer}} Outcome */

/** Browsers open six connections of HTTP/1. A further request would use up its deadline in their queue. */
function mostInFlight() {
  const [page] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  return /^h[23]/.test(page?.nextHopProtocol) ? 64 : 6;
}

/**
 * @param {Spectrum[][]} batches
 * @param {{options: Options, token: string, signal: AbortSignal}} how
 * @param {(answer: Answer) => void} onAnswer In the order of the spectra. A batch may come in several parts.
 */
export async function searchBatches(batches, { options, token, signal }, onAnswer) {
  if (batches.length === 0) return;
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
  await withEngine({ request: send, answer: onAnswer }, signal, async (ask) => {
    const request = JSON.stringify({ ...options, context: true, spectra: [] });
    await ask({ start: { request, gateway: new URL(".", location.href).href, parallel: mostInFlight() } });
    for (let added = 0; ; ) {
      const outcome = outcomes.shift();
      if (outcome) await ask({ note: outcome.note }, outcome.body);
      const { wait_ms, has_room, is_idle } = await ask("turn");
      if (has_room && added < batches.length) {
        const [outlines, peaks] = packed(batches[added++]);
        await ask({ add: outlines }, peaks);
      } else if (is_idle) {
        return;
      } else if (outcomes.length === 0 && wait_ms !== 0) {
        await new Promise((resolve) => {
          wake = resolve;
          if (wait_ms !== null) setTimeout(resolve, Math.ceil(wait_ms));
        });
      }
    }
  }).finally(() => ended.abort());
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
