// The workers and the timers for the command's run client, which decides what is sent, and when.

import { packed, withEngine } from "./engine.js";
import { Poster } from "./posting.js";

/** @import { Ask, Listeners } from "./engine.js" */
/** @import { Answer, Options, Spectrum } from "./types.js" */
/** @typedef {{ticket: number, url: string, timeout_ms: number, is_gzip: boolean, is_named_only: boolean}} Request */
/** @typedef {{note: object, body?: ArrayBuffer}} Outcome */
/** @typedef {{options: Partial<Options> & {deadline_ms: number}, token: string, signal: AbortSignal, is_for_sightings?: boolean}} How */
/** @typedef {(batches: Spectrum[][], onProgress?: (share: number) => void) => Promise<void>} SearchAll */
/**
 * Its work starts the engine with the settings.
 * @typedef {{listeners: Listeners, work: (client: {ask: Ask, settings: object, searchAll: SearchAll}) => Promise<void>}} Job
 */

/** With their decoys, so many fill a request. */
const BATCH_SPECTRA = 100;
/** A long run is shared among workers, which take its batches by turns. */
const MOST_WORKERS = Math.max(1, Math.min(3, navigator.hardwareConcurrency - 1));
const BATCHES_FOR_A_WORKER = 30;

/** @param {Spectrum[]} spectra */
export const batchesOf = (spectra) =>
  Array.from({ length: Math.ceil(spectra.length / BATCH_SPECTRA) }, (_, i) => spectra.slice(i * BATCH_SPECTRA, (i + 1) * BATCH_SPECTRA));

/**
 * @param {Spectrum[][]} batches
 * @param {How} how
 * @param {(answer: Answer) => void} onAnswer In the order of the spectra. A batch may come in several parts.
 */
export async function searchBatches(batches, how, onAnswer) {
  const count = Math.min(MOST_WORKERS, Math.ceil(batches.length / BATCHES_FOR_A_WORKER));
  /** @type {Answer[][]} Each worker's answers that wait for earlier ones. */
  const early = Array.from({ length: count }, () => []);
  let [due, answered] = [0, 0];
  const passOn = () => {
    for (let next = early[due % count].shift(); next; next = early[due % count].shift()) {
      answered += next.results.length;
      if (answered === batches[due].length) [due, answered] = [due + 1, 0];
      onAnswer(next);
    }
  };
  await withRunClients(how, early.map((own, number) => ({
    listeners: {
      answer: (answer) => {
        own.push(answer);
        passOn();
      },
    },
    work: async ({ ask, settings, searchAll }) => {
      await ask({ start: settings });
      await searchAll(batches.filter((_, i) => i % count === number));
    },
  })));
}

/**
 * Gives each job an engine whose requests are sent. If one fails, all end.
 * @param {How} how
 * @param {Job[]} jobs
 */
export async function withRunClients({ options, token, signal, is_for_sightings }, jobs) {
  const ended = new AbortController();
  const stop = AbortSignal.any([signal, ended.signal]);
  const poster = new Poster(token, stop);
  const request = JSON.stringify({ ...options, context: true, spectra: [] });
  const settings = { request, is_for_sightings, gateway: new URL(".", location.href).href, parallel: Math.floor(poster.capacity / jobs.length) };
  await Promise.all(jobs.map((job) => runJob(job, settings, poster, stop))).finally(() => ended.abort());
}

/**
 * @param {Job} job
 * @param {object} settings
 * @param {Poster} poster
 * @param {AbortSignal} stop
 */
async function runJob({ listeners, work }, settings, poster, stop) {
  /** @type {Outcome[]} */
  const outcomes = [];
  /** @type {(value?: unknown) => void} */
  let wake = () => {};
  stop.addEventListener("abort", () => wake());
  /** @type {(request: Request, body: ArrayBuffer) => Promise<void>} */
  const send = async ({ ticket, ...request }, bytes) => {
    const { body, ...note } = await poster.post({ ...request, body: bytes });
    outcomes.push({ note: { ticket, ...note }, body });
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
  await withEngine({ ...listeners, request: send }, stop, (ask) => work({ ask, settings, searchAll: searchingBy(ask) }));
}
