// The browser client's sockets, with a simulated WebSocket and clock.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

// Node.js 18 would load a file named *.js as CommonJS.
const source = readFileSync(new URL("../../bindings/javascript/sockets.js", import.meta.url));
const { Sockets } = await import(`data:text/javascript;base64,${source.toString("base64")}`);

/** Returns the number of sockets by port, after 5 s in which the first one to port 1 is silent. */
function countOpenedSockets(isStalled) {
  const openCounts = { 1: 0, 2: 0 };
  globalThis.WebSocket = class {
    static OPEN = 1;
    static CLOSED = 3;
    readyState = 1;
    bufferedAmount = 0;
    constructor(port) {
      this.isSilent = ++openCounts[port] === 1 && port === "1";
    }
    send(data) {
      if (!this.isSilent) {
        this.onmessage({ data });
      }
    }
    close() {}
  };
  const sockets = new Sockets((_host, port) => String(port));
  for (let timeMs = 0; timeMs < 5000; timeMs += 100) {
    performance.now = () => timeMs;
    for (const port of [1, 2]) {
      sockets.send({ address: new Uint8Array(18).fill(port, 16, 17), payload: new Uint8Array(48) });
    }
    sockets.receive(isStalled);
  }
  return openCounts;
}

assert.deepEqual(countOpenedSockets(true), { 1: 2, 2: 1 });
assert.deepEqual(countOpenedSockets(false), { 1: 1, 2: 1 });

/** Returns the number of frames that 1 s of messages at 100 per second runs, without any timer. */
function countHiddenFrames(isHidden) {
  let socket;
  let frameCount = 0;
  globalThis.document = { hidden: isHidden };
  globalThis.WebSocket = class {
    static OPEN = 1;
    constructor() {
      socket = this;
    }
  };
  performance.now = () => 0;
  const sockets = new Sockets(String, () => ++frameCount);
  sockets.send({ address: new Uint8Array(18), payload: new Uint8Array(48) });
  for (let timeMs = 10; timeMs <= 1000; timeMs += 10) {
    performance.now = () => timeMs;
    socket.onmessage({ data: new ArrayBuffer(48) });
  }
  return frameCount;
}

assert.equal(countHiddenFrames(true), 10);
assert.equal(countHiddenFrames(false), 0);
