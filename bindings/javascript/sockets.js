// One WebSocket per replica, each with one datagram per message.

const RECONNECT_DELAY_MS = 250;
// TCP retransmits for minutes on a path that has gone. A new connection finds the current one.
const SILENCE_TIMEOUT_MS = 3000;
// Exceeds the interval of a client's datagrams to its standbys.
const IDLE_TIMEOUT_MS = 6000;
const MAX_BUFFERED_BYTES = 4096;
const MAX_QUEUED_DATAGRAM_COUNT = 2048;
const HIDDEN_FRAME_INTERVAL_MS = 100;

/** @typedef {{address: Uint8Array, payload: Uint8Array}} Datagram The address is a tw_address. */
/**
 * @typedef {{socket: WebSocket, openTime: number, sendTime: number, stalledSendTime: number,
 *   waiting?: Uint8Array}} Route
 */

/** @param {Uint8Array} address A tw_address. */
function formatAddress(address) {
  const view = new DataView(address.buffer, address.byteOffset);
  const groups = Array.from({ length: 8 }, (_, index) => view.getUint16(2 * index).toString(16));
  const isIpv4 = groups.slice(0, 6).join(":") === "0:0:0:0:0:ffff";
  const host = isIpv4 ? address.subarray(12, 16).join(".") : `[${groups.join(":")}]`;
  return { host, port: view.getUint16(16, true) };
}

export class Sockets {
  /**
   * @param {(host: string, port: number) => string} getUrl
   * @param {() => void} runHiddenFrame Arriving messages call it while the page is hidden, because
   *   such a page gets no frames, and a browser may run its timers only once a minute.
   */
  constructor(getUrl, runHiddenFrame) {
    this.getUrl = getUrl;
    this.runHiddenFrame = runHiddenFrame;
    this.frameTime = performance.now();
    /** @type {Map<string, Route>} */
    this.routes = new Map();
    /** @type {Datagram[]} */
    this.received = [];
    this.unansweredTime = Infinity;
  }

  /**
   * While a socket cannot send, it keeps only the newest datagram.
   * @param {Datagram} datagram
   */
  send({ address, payload }) {
    const { host, port } = formatAddress(address);
    const url = this.getUrl(host, port);
    const route = this.routes.get(url) || this.openRoute(url, address);
    route.sendTime = performance.now();
    this.unansweredTime = Math.min(this.unansweredTime, route.sendTime);
    route.stalledSendTime = Math.min(route.stalledSendTime, route.sendTime);
    if (route.socket.readyState !== WebSocket.OPEN) {
      route.waiting = payload;
    } else if (route.socket.bufferedAmount < MAX_BUFFERED_BYTES) {
      route.socket.send(payload);
    }
  }

  /**
   * Returns the datagrams that have arrived, and closes the sockets that have no use.
   * @param {boolean} isStalled Only a stalled client gets answers from every replica.
   */
  receive(isStalled) {
    const now = performance.now();
    this.frameTime = now;
    const isSilent = now - this.unansweredTime > SILENCE_TIMEOUT_MS;
    this.unansweredTime = isSilent ? Infinity : this.unansweredTime;
    for (const [url, route] of this.routes) {
      const { socket, openTime, sendTime } = route;
      route.stalledSendTime = isStalled ? route.stalledSendTime : Infinity;
      const isDead = now - route.stalledSendTime > SILENCE_TIMEOUT_MS;
      const hasFailed =
        socket.readyState === WebSocket.CLOSED && now > openTime + RECONNECT_DELAY_MS;
      if (isSilent || isDead || hasFailed || now > sendTime + IDLE_TIMEOUT_MS) {
        socket.close();
        this.routes.delete(url);
      }
    }
    return this.received.splice(0);
  }

  close() {
    this.routes.forEach((route) => route.socket.close());
    this.routes.clear();
  }

  /** @param {string} url @param {Uint8Array} address */
  openRoute(url, address) {
    const socket = new WebSocket(url);
    /** @type {Route} */
    const route = { socket, openTime: performance.now(), sendTime: 0, stalledSendTime: Infinity };
    socket.binaryType = "arraybuffer";
    socket.onopen = () => route.waiting && socket.send(route.waiting);
    socket.onmessage = (message) => {
      this.unansweredTime = route.stalledSendTime = Infinity;
      this.received.push({ address, payload: new Uint8Array(message.data) });
      if (this.received.length > MAX_QUEUED_DATAGRAM_COUNT) {
        this.received.shift();
      }
      const isHidden = typeof document !== "undefined" && document.hidden;
      if (isHidden && performance.now() >= this.frameTime + HIDDEN_FRAME_INTERVAL_MS) {
        this.frameTime = performance.now();
        this.runHiddenFrame();
      }
    };
    this.routes.set(url, route);
    return route;
  }
}
