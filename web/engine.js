// The command's own readers and run client, as WebAssembly. crates/page lists the orders and events.

/** @import { Spectrum } from "./types.js" */
/** @typedef {{id: string, precursor_mz: number, charge: number | null, peaks: number}} Outline */
/** @typedef {Record<string, (content: any, body: ArrayBuffer) => void>} Listeners */
/** @typedef {(order: string | object, body?: Blob | ArrayBuffer) => Promise<any>} Ask */

const NOT_LOADED = "A part of the page could not be loaded from the gateway. Try again.";

/** @type {Promise<WebAssembly.Module> | undefined} */
let loading;

function loaded() {
  loading ??= WebAssembly.compileStreaming(fetch(new URL("engine.wasm", import.meta.url))).catch((error) => {
    loading = undefined;
    throw new Error(`${NOT_LOADED} (${error})`);
  });
  return loading;
}
// It loads while the user is choosing a file.
loaded().catch(() => {});

/**
 * Gives `work` an engine of its own, which takes one order at a time.
 * @template T
 * @param {Listeners} listeners By the kind of event. If one throws, the order fails.
 * @param {AbortSignal | undefined} signal
 * @param {(ask: Ask) => Promise<T>} work
 */
export async function withEngine(listeners, signal, work) {
  const module = await loaded();
  const worker = new Worker(new URL("worker.js", import.meta.url));
  /** @type {(reason: unknown) => void} */
  let fail = () => {};
  const abort = () => fail(signal?.reason);
  /** @type {Ask} */
  const ask = (order, body = new ArrayBuffer(0)) => new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    fail = reject;
    worker.onmessage = ({ data: [head, bytes] }) => {
      try {
        const [kind, content] = JSON.parse(head);
        if (kind === "done") resolve(content);
        else if (kind === "failed") reject(Object.assign(new Error(content.message), content));
        else listeners[kind](content, bytes);
      } catch (error) {
        reject(error);
      }
    };
    worker.postMessage([module, JSON.stringify(order), body], body instanceof Blob ? [] : [body]);
  });
  worker.onerror = () => fail(new Error(NOT_LOADED));
  signal?.addEventListener("abort", abort);
  try {
    return await work(ask);
  } finally {
    signal?.removeEventListener("abort", abort);
    worker.terminate();
  }
}

/**
 * @param {Spectrum[]} spectra
 * @returns {[Outline[], ArrayBuffer]}
 */
export function packed(spectra) {
  const numbers = new Float64Array(spectra.reduce((sum, { mz }) => sum + 2 * mz.length, 0));
  let at = 0;
  const outlines = spectra.map(({ mz, intensity, ...rest }) => {
    numbers.set(mz, at);
    numbers.set(intensity, at + mz.length);
    at += 2 * mz.length;
    return { ...rest, peaks: mz.length };
  });
  return [outlines, numbers.buffer];
}

/**
 * @param {ArrayBuffer} body
 * @returns {(outline: Outline) => Spectrum} For each outline of the message, in their order.
 */
export function unpacker(body) {
  let at = 0;
  /** @param {number} length */
  const take = (length) => {
    at += length;
    return new Float64Array(body, 8 * (at - length), length);
  };
  return ({ peaks, ...rest }) => ({ ...rest, mz: take(peaks), intensity: take(peaks) });
}
