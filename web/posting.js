// Sends searches. Over HTTP/1 a browser opens six connections, so further searches share them in bundles.

/** @typedef {{url: string, timeout_ms: number, is_gzip: boolean, is_named_only: boolean, body: ArrayBuffer}} Search */
/** @typedef {{took_ms: number, end: string | object, body?: ArrayBuffer}} Outcome */

const MOST_IN_A_BUNDLE = 4;
/** Proxies usually refuse more than 1 MB. */
const MOST_BUNDLED_BYTES = 240_000;

export class Poster {
  #token;
  #stop;
  /** @type {[Search, (outcome: Outcome) => void][]} In the browser's own queue they would use up their deadlines. */
  #waiting = [];
  #free = isMultiplexed() ? 64 : 6;
  /** So many searches can be under way. */
  capacity = isMultiplexed() ? this.#free : this.#free * MOST_IN_A_BUNDLE;

  /**
   * @param {string} token
   * @param {AbortSignal} stop
   */
  constructor(token, stop) {
    this.#token = token;
    this.#stop = stop;
  }

  /**
   * @param {Search} search
   * @returns {Promise<Outcome>}
   */
  post(search) {
    return new Promise((resolve) => {
      this.#waiting.push([search, resolve]);
      if (this.#free > 0) this.#useConnection();
    });
  }

  async #useConnection() {
    this.#free--;
    while (this.#waiting.length > 0) {
      const next = this.#waiting.slice(0, MOST_IN_A_BUNDLE);
      const fit = next.every(([{ url, is_gzip, body }]) => url.endsWith("/search") && is_gzip && body.byteLength <= MOST_BUNDLED_BYTES);
      const taken = this.#waiting.splice(0, fit ? next.length : 1);
      const outcomes = await this.#send(taken.map(([search]) => search));
      for (const [i, [, resolve]] of taken.entries()) resolve(outcomes[i]);
    }
    this.#free++;
  }

  /**
   * @param {Search[]} searches
   * @returns {Promise<Outcome[]>}
   */
  async #send(searches) {
    const isBundle = searches.length > 1;
    const { url, is_gzip, body } = isBundle ? { url: "web/searches", is_gzip: false, body: bundleOf(searches) } : searches[0];
    const type = isBundle ? "application/octet-stream" : "application/json";
    const headers = { Authorization: `Bearer ${this.#token}`, "Content-Type": type, ...(is_gzip && { "Content-Encoding": "gzip" }),
      ...(searches[0].is_named_only && { "SpectraMesh-Named-Only": "true" }) };
    const [sent, timeout] = [performance.now(), AbortSignal.timeout(Math.min(...searches.map(({ timeout_ms }) => timeout_ms)))];
    let response;
    try {
      response = await fetch(url, { method: "POST", headers, body, signal: AbortSignal.any([this.#stop, timeout]) });
      const [whole, end] = [await response.arrayBuffer(), replyOf(response.status, response.headers.get("Retry-After") ?? "")];
      const replies = isBundle && response.ok ? repliesIn(whole, searches.length) : searches.map(() => ({ end, body: whole.slice(0) }));
      return replies.map((reply) => ({ ...reply, took_ms: performance.now() - sent }));
    } catch {
      const end = timeout.aborted ? "timed_out" : response?.ok ? "cut_short" : { unreachable: "the network or the gateway is down" };
      return searches.map(() => ({ end, took_ms: performance.now() - sent }));
    }
  }
}

function isMultiplexed() {
  const [page] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  return /^h[23]/.test(page?.nextHopProtocol);
}

/** @type {(status: number, seconds: string) => object} */
export const replyOf = (status, seconds) => ({ reply: { status, retry_after: /^\d{1,9}$/.test(seconds) ? Number(seconds) : null } });

/** @param {Search[]} searches */
const bundleOf = (searches) => new Blob(searches.flatMap(({ body }) => [Uint32Array.of(body.byteLength), body]));

/**
 * @param {ArrayBuffer} bundle
 * @param {number} count
 */
function repliesIn(bundle, count) {
  let at = 0;
  const line = () => {
    const [start, end] = [at, new Uint8Array(bundle).indexOf(10, at)];
    if (end < 0) throw new Error("a reply is missing");
    at = end + 1;
    return bundle.slice(start, end);
  };
  return Array.from({ length: count }, () => {
    const [status, seconds] = new TextDecoder().decode(line()).split(" ");
    return { end: replyOf(Number(status), seconds), body: line() };
  });
}
