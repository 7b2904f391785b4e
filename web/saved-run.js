// The answers of the latest run, so that a reload neither loses them nor spends the budget again.
//
// They are too large for the tab's storage, and the browser's cache outlasts the tab. So they are
// encrypted, and only the tab has the key. Where nothing can be saved, a reload only costs time.

/** @import { Answer } from "./types.js" */
/** @typedef {{name: string, identity: string, cache: string, key: number[], hasAnswers?: boolean, isFinished?: boolean}} Note */

const NOTE = "unfinished-run";
/** A larger file must be chosen again. */
const MOST_FILE_BYTES = 128 << 20;
const KEPT_MS = 24 * 3600 * 1000;

/** @param {string} cache */
const isOld = (cache) => Date.now() - Number(/^run (\d+) /.exec(cache)?.[1]) > KEPT_MS;

/** @returns {Note | null} */
export function savedNote() {
  const note = JSON.parse(sessionStorage.getItem(NOTE) ?? "null");
  return note && !isOld(note.cache) ? note : null;
}

/** It also deletes what closed tabs have left behind. */
export async function forgetSavedRun() {
  const own = savedNote()?.cache;
  sessionStorage.removeItem(NOTE);
  await ifPossible(async () => {
    for (const cache of await caches.keys()) if (cache === own || isOld(cache)) await caches.delete(cache);
  });
}

/** @type {<T>(work: () => Promise<T>) => Promise<T | undefined>} */
const ifPossible = (work) => work().catch(() => undefined);

/** The file of a run that had finished, if that was kept. */
export async function savedFile() {
  const note = savedNote();
  const bytes = note?.isFinished ? await new SavedRun(note.name, note.identity).read("file") : undefined;
  return note && bytes && new File([bytes], note.name);
}

export class SavedRun {
  #store;
  #note;

  /**
   * It takes over the tab's saved run if that has the same identity, and else replaces it.
   * @param {string} name The file's.
   * @param {string} identity All that the answers depend on.
   */
  constructor(name, identity) {
    if (savedNote()?.identity !== identity) forgetSavedRun();
    const note = savedNote() ?? { name, identity, cache: `run ${Date.now()} ${Math.random()}`, key: [...crypto.getRandomValues(new Uint8Array(32))] };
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
    this.#mark({ hasAnswers: true });
    return this.#write(`answers/${first}`, async () => new TextEncoder().encode(JSON.stringify(answer)));
  }

  /** @param {File | undefined} file The one that was searched. */
  async finish(file) {
    this.#mark({ isFinished: true });
    if (file && file.size <= MOST_FILE_BYTES) await this.#write("file", () => file.arrayBuffer());
  }

  /**
   * @param {number} first
   * @returns {Promise<Answer | undefined>}
   */
  async answerFrom(first) {
    const bytes = await this.read(`answers/${first}`);
    return bytes && JSON.parse(new TextDecoder().decode(bytes));
  }

  /** @param {string} name */
  read(name) {
    return ifPossible(async () => {
      const store = await this.#store;
      const sealed = await (await store?.cache.match(name))?.arrayBuffer();
      return store && sealed && crypto.subtle.decrypt({ name: "AES-GCM", iv: sealed.slice(0, 12) }, store.key, sealed.slice(12));
    });
  }

  /**
   * @param {string} name
   * @param {() => Promise<BufferSource>} bytes
   */
  #write(name, bytes) {
    return ifPossible(async () => {
      const [store, iv] = [await this.#store, crypto.getRandomValues(new Uint8Array(12))];
      if (!store) return;
      const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, store.key, await bytes());
      await store.cache.put(name, new Response(new Blob([iv, sealed])));
    });
  }

  /** @param {Partial<Note>} facts */
  #mark(facts) {
    const note = savedNote();
    if (note?.cache === this.#note.cache) sessionStorage.setItem(NOTE, JSON.stringify({ ...note, ...facts }));
  }
}
