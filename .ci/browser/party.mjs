// Players who stay together from race to race.

import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";

import { SMALL, Tab, chromium, firefox, native, out, serve, until } from "./world.mjs";

/** The page of docs/party.md. Three tabs chat in a race and score it. In the next the host is reloaded, and gets back its seat and its cup. */
export async function party() {
  fs.cpSync(path.join(process.env.TOOLS, "../guide-page"), `${out}/tmp/page`, { recursive: true });
  fs.writeFileSync(`${out}/tmp/page/index.html`, "<!doctype html>");
  const page = await serve(`--page=${out}/tmp/page`);
  const tabs = await Promise.all(["Host", "Ann", "Bob"].map(async (name) => Tab.open(name, await chromium(), SMALL)));
  async function enter(number, invitation) {
    await tabs[number].page.goto(page);
    await tabs[number].page.evaluate(async (number, invitation) => {
      const wasm = await import("/skidline.js");
      await wasm.default();
      window.me = new wasm.Partygoer(location.origin, "room", new Uint8Array(32).fill(number), invitation);
      const frame = () => (requestAnimationFrame(frame), me.frame());
      requestAnimationFrame(frame);
    }, number, invitation);
  }
  const ask = (number, what) => tabs[number].page.evaluate((what) => me[what](), what);
  const all = (what) => Promise.all(tabs.map((_, number) => ask(number, what)));
  const racing = () => until("all race", async () => (await all("shown")).every((it) => it > 30));
  async function scored(races) {
    const sum = (points) => Object.values(points).reduce((a, b) => a + b, 0);
    await until(`all have scored ${races}`, async () => (await all("points")).every((it) => sum(it) === 6 * races));
    const points = await all("points");
    assert.deepEqual(points, Array(3).fill(points[0]));
  }

  await enter(0);
  for (const guest of [1, 2]) await enter(guest, await ask(0, "way_back"));
  await racing();
  await tabs[1].page.evaluate(() => me.say("gl"));
  await until("it is heard", async () => (await all("chat")).join("|") === "gl||gl");
  assert((await ask(2, "shown")) > 30, "the chat waited for the race to end");
  await scored(1);
  await racing();
  await enter(0, await ask(0, "way_back"));
  await racing();
  await scored(2);
}

/** A friend who comes while the host reads its result waits for the next race, and that waits for a regular who is slow to return. */
export async function regulars() {
  const page = await serve();
  const [host, regular] = await Promise.all(["Host", "Regular"].map(async (name) => Tab.open(name, await chromium(), SMALL)));
  await host.enter(`${page}/#players=2&seconds=3&bot`);
  const link = await host.link();
  await regular.enter(`${link}&bot`);
  for (const tab of [host, regular]) await tab.reaches("over");
  const friend = native("Friend", ["join", link]);
  assert.match(await friend.says(/Waiting for the host to open|without you/), /Waiting/);
  const again = async (tab) => (await tab.page.waitForSelector("#again:enabled", { timeout: 60_000 })).click();
  await again(host);
  assert.equal(await friend.says(/In the lobby: Host, Friend|You have seat/), "In the lobby: Host, Friend");
  await again(regular);
  await friend.says(/Result verified.* of 3/);
}

/** Three tabs chat in the lobby and on the result, and race twice over the links that they made in the lobby. */
export async function company() {
  const page = await serve();
  const tabs = await Promise.all(["Ann", "Bob", "Cy"].map(async (name) => Tab.open(name, await (name === "Cy" ? firefox() : chromium()), SMALL)));
  const [ann, bob, cy] = tabs;
  for (const tab of tabs) {
    await tab.page.evaluateOnNewDocument(() => {
      const send = RTCDataChannel.prototype.send;
      // For each channel, the phases in which it has carried a datagram, in order.
      window.channels = new Map();
      RTCDataChannel.prototype.send = function (data) {
        const [phases, phase] = [channels.get(this) ?? [], document.body.dataset.phase];
        if (data !== "." && phase !== "over" && phases.at(-1) !== phase) channels.set(this, [...phases, phase]);
        return send.call(this, data);
      };
    });
  }
  async function say(speaker, text) {
    await until(`${speaker.name} has two listeners`, async () => /^\w+ \d+ ms, \w+ \d+ ms$/.test(await speaker.text("#listeners")));
    await speaker.page.type("#line", text);
    await speaker.page.keyboard.press("Enter");
    for (const tab of tabs) await until(`${tab.name} hears it`, async () => (await tab.text("#lines")).endsWith(`<${speaker.name}> ${text}`));
  }
  await ann.enter(`${page}/#seconds=5&bot`);
  const link = await ann.link();
  await Promise.all([bob, cy].map((tab) => tab.enter(`${link}&bot`)));
  await say(cy, "good <b>luck</b>");
  await ann.page.click("#start");
  for (const heat of [1, 2]) {
    for (const tab of tabs) await tab.reaches("over");
    await say(bob, `that was race ${heat}`);
    await bob.page.screenshot({ path: `${out}/chat.png`, fullPage: true });
    if (heat === 2) break;
    for (const tab of tabs) await (await tab.page.waitForSelector("#again:enabled", { timeout: 60_000 })).click();
  }
  // A busy machine may have a link dialled anew, so it asks only for one that has lasted.
  const uses = await Promise.all(tabs.map((tab) => tab.page.evaluate(() => [...channels.values()].map(String))));
  console.log(uses.join(" | "));
  assert(uses.flat().includes("lobby,racing,lobby,racing"));
}

/** A tab's race is fitted with 4 frames of input delay at least, and a reloaded tab is let back in, which takes the same. */
export async function fitted() {
  const hosting = native("Host", ["host", "--no-relay", "--seats=4", "--seconds=200"]);
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  await tab.enter(`${await hosting.says(/http:\S+#race=\S+/)}&bot`);
  await until("they have timed each other", async () => /^Host \d+ ms$/.test(await tab.text("#listeners")));
  await tab.page.type("#line", "ready\n");
  await hosting.says(/<Tab> ready/);
  hosting.child.stdin.write("\n");
  assert.match(await hosting.says(/input delay is \d+/), /[456]$/);
  await tab.shows(60);
  await tab.page.reload();
  await hosting.says(/Tab came back/);
}
