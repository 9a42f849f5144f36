// The Tickwire client for browsers. docs/browser.md is the manual.
import { Module } from "./module.js";
import { Sockets } from "./sockets.js";

const TW_NOT_FOUND = 2;
const ADDRESS_BYTES = 18;
const MAX_OBJECT_COUNT = 32768;
const CONNECTION_STATES = /** @type {const} */ (["connecting", "connected", "reconnecting", "disconnected"]);
const CHANGE_KINDS = /** @type {const} */ (["spawned", "entered", "despawned", "left", "teleported"]);

/** Which state a function reads. These mean the same as TW_WORLD_* of the C API. */
export const World = Object.freeze({ view: 0, predicted: 1, smoothed: 2, frameFrom: 3, frameTo: 4, blended: 5 });

/** @typedef {number} ObjectId The index plus 65,536 times the generation. 0 is null. */
/** @typedef {Uint32Array} Field From `findField`. */
/**
 * @typedef {object} Options
 * @property {WebAssembly.Module} wasm The compiled tickwire.wasm.
 * @property {Uint8Array} schema The file that the server's `schema --output FILE` writes.
 * @property {string} token
 * @property {string} [build] If set, a match of another build refuses the client.
 * @property {(host: string, port: number) => string} [getUrl] The default is `ws://HOST:PORT/`.
 * @property {(avatar: ObjectId, input: Int32Array, isResimulation: boolean) => void} [predictInput]
 *   The server's movement code. It reads World.predicted, and calls `writeNumber` and `spawn`.
 * @property {(id: ObjectId, type: number, kind: typeof CHANGE_KINDS[number]) => void} [handleViewChange]
 * @property {() => void} [runHiddenFrame] Called up to 10 times per second while the page is hidden.
 *   It must call `receive` and `send`, as the default does, and should also poll the events.
 */

/** A player's or spectator's connection. A failed call throws an Error that names the cause. */
export class Client {
  /**
   * Starts connecting.
   * @param {Options} options
   */
  static async connect(options) {
    const { predictInput, handleViewChange } = options;
    /** @type {Client} */
    let client;
    const module = await Module.instantiate(options.wasm, {
      /** @param {number} avatar @param {number} values @param {number} isResimulation */
      predictInput: (avatar, values, isResimulation) =>
        client.runCallback(() => {
          const input = Int32Array.from(client.module.viewWords(values, client.inputFieldCount));
          return predictInput && predictInput(avatar, input, isResimulation !== 0);
        }),
      /** @param {number} id @param {number} type @param {number} kind */
      handleViewChange: (id, type, kind) =>
        client.runCallback(() => handleViewChange && handleViewChange(id, type, CHANGE_KINDS[kind])),
    });
    client = new Client(module, options);
    return client;
  }

  /** @private @param {Module} module @param {Options} options */
  constructor(module, options) {
    const { functions, output } = module;
    const error = output + 8;
    /** @param {number} status */
    const takeHandle = (status) => {
      if (status !== 0) {
        throw new Error(module.readText(error));
      }
      return module.viewWords(output, 1)[0];
    };
    /** @private */
    this.module = module;
    /** @private */
    this.schema = module.withCopies([options.schema], (bytes) =>
      takeHandle(functions.tw_schema_parse(bytes, options.schema.length, output, error)),
    );
    /** @private */
    this.handle = module.withCopies([options.token, options.build || ""], (token, build) =>
      takeHandle(
        functions.tw_js_connect(this.schema, token, build, options.predictInput ? 1 : 0,
          options.handleViewChange ? 1 : 0, output, error),
      ),
    );
    functions.tw_js_get_input_field_count(this.schema, output);
    /** @readonly */
    this.inputFieldCount = module.viewOutputNumbers(1)[0];
    /** @private */
    this.objectIds = functions.tw_js_allocate(4 * MAX_OBJECT_COUNT);
    const exchangeDatagrams = () => {
      this.receive();
      this.send();
    };
    /** @private */
    this.sockets = new Sockets(
      options.getUrl || ((host, port) => `ws://${host}:${port}/`),
      options.runHiddenFrame || exchangeDatagrams,
    );
    /** @private */
    this.startTime = performance.now();
    /** @private @type {unknown[]} */
    this.callbackErrors = [];
  }

  /** Handles the datagrams that have arrived, and reads the clock for the calls that follow. */
  receive() {
    const { functions } = this.module;
    const timeNs = BigInt(Math.floor((performance.now() - this.startTime) * 1e6));
    this.check(functions.tw_client_set_time(this.handle, timeNs));
    const isStalled = this.getState().connectionState === "reconnecting";
    for (const { address, payload } of this.sockets.receive(isStalled)) {
      this.module.withCopies([address, payload], (source, bytes) =>
        this.check(functions.tw_client_handle_datagram(this.handle, source, bytes, payload.length)),
      );
    }
  }

  /** Runs the timers, and sends the pending datagrams. */
  send() {
    const { functions, output } = this.module;
    const address = output + 16;
    while (this.checkFound(functions.tw_js_poll_datagram(this.handle, address, output))) {
      const [bytes, size] = this.module.viewOutputNumbers(2);
      this.sockets.send({
        address: this.module.viewBytes(address, ADDRESS_BYTES).slice(),
        payload: this.module.viewBytes(bytes, size).slice(),
      });
    }
  }

  /** Gives up the seat, and closes the sockets. */
  disconnect() {
    this.check(this.module.functions.tw_client_disconnect(this.handle));
    this.send();
    this.sockets.close();
  }

  getState() {
    this.check(this.module.functions.tw_js_get_state(this.handle, this.module.output));
    const [state, hasView, isInputDue, player, tickRate, avatar, acknowledgedSequence, reason] =
      this.module.viewOutputNumbers(8);
    return {
      connectionState: CONNECTION_STATES[state],
      hasView: hasView !== 0,
      isInputDue: isInputDue !== 0,
      player, tickRate, avatar, acknowledgedSequence,
      disconnectReason: this.module.readText(reason),
    };
  }

  getStats() {
    this.check(this.module.functions.tw_js_get_stats(this.handle, this.module.output));
    const [roundTripTimeMs, viewAgeMs, viewCount, undecodableSnapshotCount, correctionCount,
      primaryChangeCount, receivedByteCount] = this.module.viewOutputNumbers(7);
    return { roundTripTimeMs, viewAgeMs, viewCount, undecodableSnapshotCount, correctionCount,
      primaryChangeCount, receivedByteCount };
  }

  /** @param {ArrayLike<number>} values One integer per input field. */
  submitInput(values) {
    this.module.withCopies([Int32Array.from(values)], (input) =>
      this.check(this.module.functions.tw_client_submit_input(this.handle, input, values.length, 0)),
    );
  }

  /** @param {Uint8Array} command */
  submitCommand(command) {
    this.module.withCopies([command], (bytes) =>
      this.check(this.module.functions.tw_client_submit_command(this.handle, bytes, command.length, 0)),
    );
  }

  /** Returns the next event, or null. */
  pollEvent() {
    if (!this.checkFound(this.module.functions.tw_js_poll_event(this.handle, this.module.output))) {
      return null;
    }
    const [sequence, tick, type, payload, size] = this.module.viewOutputNumbers(5);
    return { sequence, tick, type, payload: this.module.viewBytes(payload, size).slice() };
  }

  /** Selects the two views to draw, until the next `receive`. Requires a view. */
  interpolate() {
    this.check(this.module.functions.tw_client_interpolate(this.handle, 0));
  }

  /** @param {string} name */
  findType(name) {
    return this.findName(this.module.functions.tw_schema_find_type, "type", [name])[0];
  }

  /** @param {string} typeName @param {string} fieldName @returns {Field} */
  findField(typeName, fieldName) {
    return this.findName(this.module.functions.tw_schema_find_field, "field", [typeName, fieldName]);
  }

  /**
   * Returns its index in the values of `submitInput`.
   * @param {string} name
   */
  findInputField(name) {
    return this.findName(this.module.functions.tw_schema_find_input_field, "input field", [name])[0];
  }

  /** @param {string} name */
  findEvent(name) {
    return this.findName(this.module.functions.tw_schema_find_event, "event", [name])[0];
  }

  /** @param {number} world @param {number} type @returns {Uint32Array} The ObjectIds. */
  listObjects(world, type) {
    const { functions, output } = this.module;
    this.check(functions.tw_world_list_objects(this.handle, world, type, this.objectIds, MAX_OBJECT_COUNT, output));
    return this.module.viewWords(this.objectIds, this.module.viewWords(output, 1)[0]).slice();
  }

  /** @param {number} world @param {Field} field @param {ArrayLike<ObjectId>} ids */
  readNumbers(world, field, ids) {
    const read = this.module.functions.tw_world_read_numbers;
    return this.readValues(read, world, field, ids, new Float64Array(ids.length));
  }

  /** @param {number} world @param {Field} field @param {ArrayLike<ObjectId>} ids */
  readReferences(world, field, ids) {
    const read = this.module.functions.tw_world_read_references;
    return this.readValues(read, world, field, ids, new Uint32Array(ids.length));
  }

  /** @param {number} world @param {Field} field @param {ObjectId} id */
  readBytes(world, field, id) {
    const { functions, output } = this.module;
    const capacity = 4 * MAX_OBJECT_COUNT;
    this.module.withCopies([field, Uint32Array.of(id)], (fieldPointer, idPointer) =>
      this.check(
        functions.tw_world_read_bytes(this.handle, world, fieldPointer, idPointer, this.objectIds, capacity, output),
      ),
    );
    return this.module.viewBytes(this.objectIds, this.module.viewWords(output, 1)[0]).slice();
  }

  /**
   * Only within `predictInput`.
   * @param {Field} field @param {ObjectId} id @param {number} value
   */
  writeNumber(field, id, value) {
    this.module.withCopies([field, Uint32Array.of(id)], (fieldPointer, idPointer) =>
      this.check(this.module.functions.tw_predict_write_number(this.handle, fieldPointer, idPointer, value)),
    );
  }

  /**
   * Only within `predictInput`.
   * @param {number} type @returns {ObjectId}
   */
  spawn(type) {
    this.check(this.module.functions.tw_predict_spawn(this.handle, type, this.module.output));
    return this.module.viewWords(this.module.output, 1)[0];
  }

  /**
   * @private
   * @template {Float64Array | Uint32Array} Values
   * @param {(...values: number[]) => number} read
   * @param {number} world @param {Field} field @param {ArrayLike<ObjectId>} ids @param {Values} values
   */
  readValues(read, world, field, ids, values) {
    this.module.withCopies([field, Uint32Array.from(ids), values], (fieldPointer, idPointer, result) => {
      this.check(read(this.handle, world, fieldPointer, idPointer, ids.length, result));
      new Uint8Array(values.buffer).set(this.module.viewBytes(result, values.byteLength));
    });
    return values;
  }

  /** @private @param {(...values: number[]) => number} find @param {string} kind @param {string[]} names */
  findName(find, kind, names) {
    if (this.module.withCopies(names, (...pointers) => find(this.schema, ...pointers, this.module.output)) !== 0) {
      throw new Error(`the schema has no ${kind} "${names.join(".")}"`);
    }
    return this.module.viewWords(this.module.output, 2).slice();
  }

  /**
   * An exception must not unwind the library's stack, so the method that has run the callback
   * throws it afterwards.
   * @private @param {() => void} callback
   */
  runCallback(callback) {
    const earlierErrors = this.callbackErrors.splice(0);
    try {
      callback();
    } catch (error) {
      earlierErrors.push(error);
    }
    this.callbackErrors = earlierErrors;
  }

  /** @private @param {number} status */
  check(status) {
    if (this.callbackErrors.length > 0) {
      throw this.callbackErrors.splice(0)[0];
    }
    if (status !== 0) {
      throw new Error(this.module.readText(this.module.functions.tw_client_get_error_message(this.handle)));
    }
  }

  /** @private @param {number} status */
  checkFound(status) {
    this.check(status === TW_NOT_FOUND ? 0 : status);
    return status === 0;
  }
}
