// The arena in a browser. It predicts nothing, because the arena's movement code is C++.
import { Client, World } from "./tickwire.js";

const METER = 256;
const FULL_TURN = 65536;
const PIXELS_PER_METER = 14;
const Weapon = { none: 0, rocket: 1, grenade: 2, railgun: 3 };
// The radius in meters and the color of each type, in drawing order.
const SHAPES = /** @type {const} */ ([
  ["ball", 0.25, "#3e5c96"], ["pickup", 0.4, "#4ade80"], ["drone", 0.4, "#9673e1"],
  ["grenade", 0.18, "#bedc5a"], ["rocket", 0.18, "#ff963c"], ["player", 0.65, "#fb7185"],
]);

const canvas = /** @type {HTMLCanvasElement} */ (document.querySelector("canvas"));
const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
const keys = new Set();
// A click that began and ended between two inputs still fires.
const mouse = { x: 0, y: 0, buttons: 0, clickedButtons: 0 };
let eventCount = 0;

/** @param {string} id @param {string} text */
function showText(id, text) {
  /** @type {HTMLElement} */ (document.getElementById(id)).textContent = text;
}

/** @param {string} path @param {string} method */
async function request(path, method = "GET") {
  const response = await fetch(path, { method });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response;
}

function listenToControls() {
  addEventListener("keydown", (event) => {
    keys.add(event.code);
    if (event.code === "KeyK" && !event.repeat) {
      request("kill-primary", "POST");
    }
  });
  addEventListener("keyup", (event) => keys.delete(event.code));
  addEventListener("blur", () => keys.clear());
  addEventListener("contextmenu", (event) => event.preventDefault());
  for (const type of /** @type {const} */ (["mousemove", "mousedown", "mouseup"])) {
    addEventListener(type, ({ clientX, clientY, buttons }) => {
      Object.assign(mouse, { x: clientX - innerWidth / 2, y: clientY - innerHeight / 2, buttons });
      mouse.clickedButtons |= buttons;
    });
  }
}

/**
 * Returns 0 to `fullTurn` - 1.
 * @param {number} x @param {number} y @param {number} fullTurn
 */
function computeAngle(x, y, fullTurn) {
  return Math.round((Math.atan2(y, x) / (2 * Math.PI) + 1) * fullTurn) % fullTurn;
}

/** @param {Client} client */
function readControls(client) {
  const x = Number(keys.has("KeyD")) - Number(keys.has("KeyA"));
  const y = Number(keys.has("KeyS")) - Number(keys.has("KeyW"));
  const buttons = mouse.buttons | mouse.clickedButtons;
  mouse.clickedButtons = 0;
  const keyWeapon = keys.has("KeyG") ? Weapon.grenade : Weapon.none;
  const values = new Int32Array(client.inputFieldCount);
  values[client.findInputField("move_direction")] = x === 0 && y === 0 ? -1 : computeAngle(x, y, 256);
  values[client.findInputField("yaw")] = computeAngle(mouse.x, mouse.y, FULL_TURN);
  values[client.findInputField("jump")] = Number(keys.has("Space"));
  values[client.findInputField("weapon")] = buttons & 2 ? Weapon.railgun : buttons & 1 ? Weapon.rocket : keyWeapon;
  return values;
}

/** @param {Client} client */
function exchangeDatagrams(client) {
  client.receive();
  while (client.getState().isInputDue) {
    client.submitInput(readControls(client));
  }
  client.send();
  while (client.pollEvent()) {
    ++eventCount;
  }
}

/**
 * Returns meters.
 * @param {Client} client @param {string} type @param {ArrayLike<number>} ids
 */
function readPositions(client, type, ids) {
  return ["x", "y"].map((axis) =>
    client.readNumbers(World.blended, client.findField(type, axis), ids).map((value) => value / METER),
  );
}

/**
 * Returns the camera's position.
 * @param {Client} client @param {number} avatar
 */
function drawWorld(client, avatar) {
  const state = client.listObjects(World.blended, client.findType("match_state"));
  const center = client.readNumbers(World.blended, client.findField("match_state", "center_x"), state)[0] / METER;
  const hasAvatar = client.listObjects(World.blended, client.findType("player")).includes(avatar);
  const [[cameraX], [cameraY]] = hasAvatar ? readPositions(client, "player", [avatar]) : [[center], [center]];
  canvas.width = innerWidth;
  canvas.height = innerHeight;
  context.translate(innerWidth / 2, innerHeight / 2);
  context.scale(PIXELS_PER_METER, PIXELS_PER_METER);
  context.translate(-cameraX, -cameraY);
  context.fillStyle = "#0f1421";
  context.fillRect(0, 0, 2 * center, 2 * center);
  for (const [type, radius, color] of SHAPES) {
    const ids = client.listObjects(World.blended, client.findType(type));
    const [xs, ys] = readPositions(client, type, ids);
    ids.forEach((id, index) => {
      context.fillStyle = id === avatar ? "#5eead4" : color;
      context.beginPath();
      context.arc(xs[index], ys[index], radius, 0, 2 * Math.PI);
      context.fill();
    });
  }
  return [cameraX, cameraY];
}

/** @param {Client} client */
function formatScores(client) {
  const rows = client.listObjects(World.view, client.findType("score_row"));
  const points = client.readNumbers(World.view, client.findField("score_row", "points"), rows);
  const nameField = client.findField("score_row", "name");
  return Array.from(rows, (id, index) => ({ id, score: points[index] }))
    .sort((left, right) => right.score - left.score)
    .slice(0, 10)
    .map(({ id, score }) => `${score}\t${new TextDecoder().decode(client.readBytes(World.view, nameField, id))}`)
    .join("\n");
}

/** @param {Client} client */
function drawFrame(client) {
  exchangeDatagrams(client);
  const state = client.getState();
  if (state.connectionState === "disconnected") {
    showText("status", `Disconnected: ${state.disconnectReason}`);
    return;
  }
  if (state.hasView) {
    client.interpolate();
    const [x, y] = drawWorld(client, state.avatar);
    const stats = client.getStats();
    showText("scores", formatScores(client));
    showText("status", [
      `position: ${x.toFixed(1)}, ${y.toFixed(1)}`,
      `round trip: ${stats.roundTripTimeMs.toFixed(0)} ms`,
      `views: ${stats.viewCount}`,
      `acknowledged inputs: ${state.acknowledgedSequence}`,
      `events: ${eventCount}`,
      `failovers: ${stats.primaryChangeCount}`,
    ].join("\n"));
  }
  requestAnimationFrame(() => drawFrame(client));
}

async function play() {
  /** @type {Client} */
  const client = await Client.connect({
    wasm: await WebAssembly.compileStreaming(request("tickwire.wasm")),
    schema: new Uint8Array(await (await request("arena.schema")).arrayBuffer()),
    token: await (await request("token", "POST")).text(),
    runHiddenFrame: () => exchangeDatagrams(client),
  });
  listenToControls();
  // A hidden tab needs a timer while no datagram arrives.
  setInterval(() => document.hidden && exchangeDatagrams(client), 100);
  addEventListener("pagehide", () => client.disconnect());
  drawFrame(client);
}

play().catch((error) => showText("status", `${error}`));
