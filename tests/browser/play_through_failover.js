// Plays the arena's page in headless Chromium with key events, kills the primary, and then uses the
// rest of the binding. The arguments are the page's URL and a directory for the browser's profile.
const assert = require("assert");
const { spawn } = require("child_process");

const [url, profileDirectory] = process.argv.slice(2);
// Chromium's sandbox refuses to run as root, and the only page is ours.
const browser = spawn(
  "chromium-headless-shell",
  ["--no-sandbox", "--remote-debugging-pipe", "--disable-background-networking",
    "--no-proxy-server", `--user-data-dir=${profileDirectory}`],
  { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"] },
);
const pendingCalls = new Map();
const pageErrors = [];
let sessionId;
let input = "";

browser.stdio[4].on("data", (chunk) => {
  const messages = (input + chunk).split("\0");
  input = messages.pop();
  for (const message of messages.map((text) => JSON.parse(text))) {
    if (message.id) {
      pendingCalls.get(message.id)(message);
    } else if (message.method === "Runtime.exceptionThrown") {
      pageErrors.push(JSON.stringify(message.params.exceptionDetails));
    }
  }
});

async function call(method, params = {}) {
  const id = pendingCalls.size + 1;
  browser.stdio[3].write(`${JSON.stringify({ id, method, params, sessionId })}\0`);
  const response = await new Promise((resolve) => pendingCalls.set(id, resolve));
  assert.ifError(response.error && response.error.message);
  return response.result;
}

async function evaluate(pageFunction) {
  const { result, exceptionDetails } = await call("Runtime.evaluate", {
    expression: `(${pageFunction})()`, awaitPromise: true, returnByValue: true,
  });
  assert.ifError(exceptionDetails && result.description);
  return result.value;
}

// Returns the numbers of the page's status once `isExpected` holds for them.
async function waitForStatus(isExpected) {
  for (const deadline = Date.now() + 60000; ; ) {
    const text = await evaluate(() => (document.getElementById("status") || {}).textContent || "");
    const status = Object.fromEntries(
      text.split("\n").map((line) => line.split(": ")).map(([name, value]) => [name, parseFloat(value)]),
    );
    assert.deepStrictEqual(pageErrors, []);
    if (isExpected(status)) {
      return status;
    }
    assert(Date.now() < deadline, `timed out waiting for ${isExpected} with the status:\n${text}`);
    await new Promise((resolve) => setTimeout(resolve, 50));
  }
}

// A respawn moves the avatar too, so the run must continue over several samples.
async function expectRun(code, direction) {
  await call("Input.dispatchKeyEvent", { type: "keyDown", code });
  let position = NaN;
  let stepCount = 0;
  await waitForStatus((status) => {
    const step = (status.position - position) * direction;
    position = status.position;
    stepCount = step > 0 ? stepCount + 1 : step < 0 ? 0 : stepCount;
    return stepCount === 4;
  });
  await call("Input.dispatchKeyEvent", { type: "keyUp", code });
}

// Runs in the page, as a second session of the same player.
async function useBinding() {
  const { Client, World } = await import("/tickwire.js");
  const options = {
    wasm: await WebAssembly.compileStreaming(fetch("tickwire.wasm")),
    schema: new Uint8Array(await (await fetch("arena.schema")).arrayBuffer()),
    token: await (await fetch("token", { method: "POST" })).text(),
  };
  const objects = new Set();
  let throwsInCallback = false;
  const client = await Client.connect({
    ...options,
    predictInput(avatar, values) {
      if (throwsInCallback) {
        throw new Error("from the game");
      }
      client.writeNumber(client.findField("player", "yaw"), avatar, values[client.findInputField("yaw")]);
    },
    handleViewChange(id, type, kind) {
      if (type === client.findType("player") && kind !== "teleported") {
        objects[kind === "spawned" || kind === "entered" ? "add" : "delete"](id);
      }
    },
  });
  while (client.getStats().viewCount < 60 && client.getState().connectionState !== "disconnected") {
    await new Promise((resolve) => setTimeout(resolve, 10));
    client.receive();
    client.send();
  }
  // Only the arriving messages drive the client of a hidden page.
  const visibleViewCount = client.getStats().viewCount;
  Object.defineProperty(document, "hidden", { value: true, configurable: true });
  for (let attempt = 0; attempt < 600 && client.getStats().viewCount < visibleViewCount + 20; ++attempt) {
    await new Promise((resolve) => setTimeout(resolve, 50));
  }
  delete document.hidden;
  const getError = (run) => Promise.resolve().then(run).then(() => "none", (error) => error.message);
  const { avatar } = client.getState();
  client.submitInput([-1, 1234, 0, 0, 0]);
  const [row] = client.readReferences(World.view, client.findField("player", "score_row"), [avatar]);
  const players = client.listObjects(World.view, client.findType("player"));
  const outcome = {
    predictedYaw: client.readNumbers(World.predicted, client.findField("player", "yaw"), [avatar])[0],
    name: new TextDecoder().decode(client.readBytes(World.view, client.findField("score_row", "name"), row)),
    hasAllChanges: `${[...objects].sort()}` === `${[...players].sort()}`,
    playsWhileHidden: client.getStats().viewCount >= visibleViewCount + 20,
    undecodableCount: client.getStats().undecodableSnapshotCount,
    nameError: await getError(() => client.findField("player", "mana")),
    inputError: await getError(() => client.submitInput([1])),
    schemaError: await getError(() => Client.connect({ ...options, schema: new Uint8Array(3) })),
  };
  throwsInCallback = true;
  outcome.callbackError = await getError(() => client.submitInput([-1, 0, 0, 0, 0]));
  client.disconnect();
  return outcome;
}

async function runTest() {
  const { targetId } = await call("Target.createTarget", { url: "about:blank" });
  ({ sessionId } = await call("Target.attachToTarget", { targetId, flatten: true }));
  await call("Runtime.enable");
  await call("Page.navigate", { url });
  await waitForStatus((status) => status.views > 30 && status.events > 0);
  await expectRun("KeyD", 1);

  const before = await waitForStatus(() => true);
  await call("Input.dispatchKeyEvent", { type: "keyDown", code: "KeyK" });
  const after = await waitForStatus((status) => status.failovers > before.failovers);
  await waitForStatus((status) =>
    ["views", "acknowledged inputs"].every((name) => status[name] > after[name] + 60) && status.events > after.events,
  );
  await expectRun("KeyA", -1);

  assert.deepStrictEqual(await evaluate(useBinding), {
    predictedYaw: 1234,
    name: "you",
    hasAllChanges: true,
    playsWhileHidden: true,
    undecodableCount: 0,
    nameError: 'the schema has no field "player.mana"',
    inputError: "value_count (1) must equal the schema's input field count (5)",
    schemaError: "this is not a schema file; write one with the server's `schema --output FILE`",
    callbackError: "from the game",
  });
}

// Without a result, as after a crash of the browser, the test fails.
process.exitCode = 1;
runTest()
  .then(() => (process.exitCode = 0), (error) => console.error(error))
  .finally(() => browser.stdio[3].end());  // The browser exits when its pipe closes.
