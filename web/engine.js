// The command's own readers and run client, as WebAssembly. crates/page lists the orders and events.

/** @import { Spectrum } from "./types.js" */
/** @typedef {{id: string, precursor_mz: number, charge: number | null, peaks: number}} Outline */
/** @typedef {Record<string, (content: any, body: ArrayBuffer) => void>} Listeners */
/** @typedef {(order: string | object, body?: Blob | ArrayBuffer) => Promise<any>} Ask */

const NOT_LOADED = "A part of the page could not be loaded from the gateway. Try again.";

/** @type {Promise<WebAssembly.Module> | undefined} */
let loading;

/** @type {(question: object) => any} */
let answerTo = () => {
  throw new Error(NOT_LOADED);
};

/** Once this has come, `decide` works. */
export function loaded() {
  loading ??= WebAssembly.compileStreaming(fetch(new URL("engine.wasm", import.meta.url))).then(withAnswers).catch((error) => {
    loading = undefined;
    throw new Error(`${NOT_LOADED} (${error})`);
  });
  return loading;
}
// It loads while the user is choosing a file.
loaded().catch(() => {});

/**
 * The engine's answer to one of the questions of crates/page/src/decisions.rs. They are quick, so they need no worker.
 * @param {object} question
 */
export const decide = (question) => answerTo(question);

/** @param {WebAssembly.Module} module */
async function withAnswers(module) {
  let [order, outcome] = [new Uint8Array(), ""];
  /** @type {(at: number, length: number) => Uint8Array} */
  const bytesAt = (at, length) => new Uint8Array(/** @type {WebAssembly.Memory} */ (exports.memory).buffer, at >>> 0, length >>> 0);
  const page = {
    /** @type {(at: number, room: number) => number} */
    fill(at, room) {
      bytesAt(at, room).set(order);
      return order.length;
    },
    /** @type {(head: number, length: number) => void} */
    emit(head, length) {
      outcome = new TextDecoder().decode(bytesAt(head, length));
    },
    now_ms: () => performance.now(),
  };
  const { exports } = await WebAssembly.instantiate(module, { page });
  answerTo = (question) => {
    order = new TextEncoder().encode(JSON.stringify({ decide: question }));
    /** @type {(length: number) => void} */ (exports.obey)(order.length);
    const [kind, content] = JSON.parse(outcome);
    if (kind === "failed") throw new Error(content.message);
    return content;
  };
  return module;
}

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
