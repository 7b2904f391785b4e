// The answers of an unfinished run, so that it can go on after a reload.
//
// They are too large for the tab's storage, and the browser's cache outlasts the tab. So they are
// encrypted, and only the tab has the key. Where nothing can be saved, a reload only costs time.

/** @import { Answer } from "./types.js" */
/** @typedef {{name: string, identity: string, cache: string, key: number[], hasAnswers?: boolean}} Note */

const NOTE = "unfinished-run";
const KEPT_MS = 24 * 3600 * 1000;

/** @param {string} cache */
const isOld = (cache) => Date.now() - Number(/^run (\d+) /.exec(cache)?.[1]) > KEPT_MS;

/** @returns {Note | null} */
export function unfinishedRun() {
  const note = JSON.parse(sessionStorage.getItem(NOTE) ?? "null");
  return note && !isOld(note.cache) ? note : null;
}

/** It also deletes what closed tabs have left behind. */
export async function forgetSavedRun() {
  const own = unfinishedRun()?.cache;
  sessionStorage.removeItem(NOTE);
  await ifPossible(async () => {
    for (const cache of await caches.keys()) if (cache === own || isOld(cache)) await caches.delete(cache);
  });
}

/** @type {<T>(work: () => Promise<T>) => Promise<T | undefined>} */
const ifPossible = (work) => work().catch(() => undefined);

export class SavedRun {
  #store;
  #note;

  /**
   * It takes over the tab's unfinished run if that has the same identity, and else replaces it.
   * @param {string} name The file's.
   * @param {string} identity All that the answers depend on.
   */
  constructor(name, identity) {
    if (unfinishedRun()?.identity !== identity) forgetSavedRun();
    const note = unfinishedRun() ?? { name, identity, cache: `run ${Date.now()} ${Math.random()}`, key: [...crypto.getRandomValues(new Uint8Array(32))] };
    sessionStorage.setItem(NOTE, JSON.stringify(note));
    this.#note = note;
    this.#store = ifPossible(async () => ({
      cache: await caches.open(note.cache),
      key: await crypto.subtle.importKey("raw", Uint8Array.from(note.key), "AES-GCM", false, ["encrypt", "decrypt"]),
    }));
  }

  /**
   * @param {number} first The place of the answer's first spectrum.
   * @param {Answer} answer
   */
  keep(first, answer) {
    if (unfinishedRun()?.cache === this.#note.cache) sessionStorage.setItem(NOTE, JSON.stringify({ ...this.#note, hasAnswers: true }));
    return ifPossible(async () => {
      const [store, iv] = [await this.#store, crypto.getRandomValues(new Uint8Array(12))];
      if (!store) return;
      const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, store.key, new TextEncoder().encode(JSON.stringify(answer)));
      await store.cache.put(`answers/${first}`, new Response(new Blob([iv, sealed])));
    });
  }

  /**
   * @param {number} first
   * @returns {Promise<Answer | undefined>}
   */
  answerFrom(first) {
    return ifPossible(async () => {
      const store = await this.#store;
      const sealed = await (await store?.cache.match(`answers/${first}`))?.arrayBuffer();
      if (!store || !sealed) return undefined;
      return JSON.parse(new TextDecoder().decode(await crypto.subtle.decrypt({ name: "AES-GCM", iv: sealed.slice(0, 12) }, store.key, sealed.slice(12))));
    });
  }
}
