// The thread in which the Rust code of crates/page runs. It obeys one order at a time.

/** A file is read in pieces of this size, since each reading is a call to another process. */
const PIECE_BYTES = 8 << 20;
/** @type {{readAsArrayBuffer(blob: Blob): ArrayBuffer}} */
const fileReader = new (Reflect.get(self, "FileReaderSync"))();

/** What the module has yet to read of its order. */
let piece = new Uint8Array();
/** @type {Iterator<Uint8Array<ArrayBuffer>>} */
let pieces;
/** @type {WebAssembly.Memory} */
let memory;

/** @param {Blob | ArrayBuffer} body */
function* piecesOf(body) {
  if (body instanceof ArrayBuffer) yield new Uint8Array(body);
  else for (let at = 0; at < body.size; at += PIECE_BYTES) yield new Uint8Array(fileReader.readAsArrayBuffer(body.slice(at, at + PIECE_BYTES)));
}

/** @type {(at: number, length: number) => Uint8Array} */
const bytesAt = (at, length) => new Uint8Array(memory.buffer, at >>> 0, length >>> 0);

const page = {
  /** @type {(at: number, room: number) => number} */
  fill(at, room) {
    if (piece.length === 0) piece = pieces.next().value ?? piece;
    const length = Math.min(room, piece.length);
    bytesAt(at, length).set(piece.subarray(0, length));
    piece = piece.subarray(length);
    return length;
  },
  /** @type {(head: number, headLength: number, body: number, bodyLength: number) => void} */
  emit(head, headLength, body, bodyLength) {
    const { buffer } = bytesAt(body, bodyLength).slice();
    postMessage([new TextDecoder().decode(bytesAt(head, headLength)), buffer], { transfer: [buffer] });
  },
  now_ms: () => performance.now(),
};

/** @type {Promise<WebAssembly.Instance>} */
let instance;

self.onmessage = async ({ data: [module, order, body] }) => {
  try {
    instance ??= WebAssembly.instantiate(/** @type {WebAssembly.Module} */ (module), { page });
    const { exports } = await instance;
    memory = /** @type {WebAssembly.Memory} */ (exports.memory);
    [piece, pieces] = [new TextEncoder().encode(order), piecesOf(body)];
    /** @type {(headLength: number) => void} */ (exports.obey)(piece.length);
  } catch (error) {
    postMessage([JSON.stringify(["failed", { message: String(error) }])]);
  }
};
