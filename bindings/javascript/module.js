// One instance of tickwire.wasm: its imports, and the conversion of arguments and results.

const SCRATCH_BYTES = 1024;
const WASI_NOT_SUPPORTED = 58;

/** @typedef {Record<string, (...values: (number | bigint)[]) => number>} Functions */

export class Module {
  /**
   * @param {WebAssembly.Module} compiled
   * @param {WebAssembly.ModuleImports} callbacks
   */
  static async instantiate(compiled, callbacks) {
    /** @type {Module} */
    let self;
    /** @param {number} pointer @param {number} size */
    const randomGet = (pointer, size) => {
      crypto.getRandomValues(self.viewBytes(pointer, size));
      return 0;
    };
    /** @param {number} countPointer @param {number} sizePointer */
    const getEnvironmentSizes = (countPointer, sizePointer) => {
      self.viewBytes(countPointer, 4).fill(0);
      self.viewBytes(sizePointer, 4).fill(0);
      return 0;
    };
    // The library is sans-I/O, so the C library's other calls are never needed.
    const wasi = new Proxy(
      { random_get: randomGet, environ_sizes_get: getEnvironmentSizes },
      { get: (target, name) => Reflect.get(target, name) || (() => WASI_NOT_SUPPORTED) },
    );
    const { exports } = await WebAssembly.instantiate(compiled, {
      tickwire: callbacks,
      wasi_snapshot_preview1: wasi,
    });
    self = new Module(exports);
    return self;
  }

  /** @param {WebAssembly.Exports} exports */
  constructor(exports) {
    this.memory = /** @type {WebAssembly.Memory} */ (exports.memory);
    this.functions = /** @type {Functions} */ (exports);
    this.functions._initialize();
    /** For a function's outputs. Valid until the next call. */
    this.output = this.functions.tw_js_allocate(SCRATCH_BYTES);
  }

  // A view is valid until the next call, which may grow the memory.

  /** @param {number} pointer @param {number} size */
  viewBytes(pointer, size) {
    return new Uint8Array(this.memory.buffer, pointer, size);
  }

  /** @param {number} pointer @param {number} count */
  viewWords(pointer, count) {
    return new Uint32Array(this.memory.buffer, pointer, count);
  }

  /** @param {number} count */
  viewOutputNumbers(count) {
    return new Float64Array(this.memory.buffer, this.output, count);
  }

  /** @param {number} pointer To text with a terminating zero. */
  readText(pointer) {
    const bytes = new Uint8Array(this.memory.buffer, pointer);
    return new TextDecoder().decode(bytes.subarray(0, bytes.indexOf(0)));
  }

  /**
   * Calls `use` with pointers to temporary copies of `values`. Text gets a terminating zero.
   * @template Result
   * @param {(string | ArrayBufferView)[]} values
   * @param {(...pointers: number[]) => Result} use
   */
  withCopies(values, use) {
    const pointers = values.map((value) => {
      const view = typeof value === "string" ? new TextEncoder().encode(`${value}\0`) : value;
      const pointer = this.functions.tw_js_allocate(view.byteLength + 1);
      if (pointer === 0) {
        throw new RangeError(`cannot allocate ${view.byteLength} bytes`);
      }
      this.viewBytes(pointer, view.byteLength).set(
        new Uint8Array(view.buffer, view.byteOffset, view.byteLength),
      );
      return pointer;
    });
    try {
      return use(...pointers);
    } finally {
      pointers.forEach((pointer) => this.functions.tw_js_free(pointer));
    }
  }
}
