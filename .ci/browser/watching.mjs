// Spectators and replays in the page.

import assert from "node:assert/strict";
import fs from "node:fs";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { HERE, PHONE, Tab, chromium, firefox, native, out, program, sh, skidline, until } from "./world.mjs";

const SMALL = { width: 480, height: 340 };
const FILES = `http://${HERE}:8099`;

const frameOf = async (tab) => Number((await tab.state()).frame);
const statement = (result) => JSON.parse(result).statement;

/** When a native seat first had `frame` as final, in milliseconds. */
function firstSettled(frame) {
  const lines = sh(`grep -rh --include='seat-*.jsonl' '"frame":${frame},' ${out} | grep '"ev":"settle"'`).split("\n");
  return Math.min(...lines.map((line) => JSON.parse(line).t)) / 1000;
}

function serveFiles(read) {
  const server = http.createServer((request, answer) => answer.writeHead(200, { "access-control-allow-origin": "*" }).end(read(request.url)));
  return new Promise((resolve) => server.listen(new URL(FILES).port, HERE, resolve));
}

/** Opens a spectator's link in mid-race, and waits until it shows the race. */
export async function sitDown(name, browser, link, viewport = SMALL) {
  const tab = await Tab.open(name, browser, viewport);
  await tab.page.goto(link);
  await tab.reaches("watching");
  const first = await until(`${name} shows a frame`, async () => Math.max(await frameOf(tab), 0));
  assert(first >= 120, `${name} began at frame ${first}, and not from a snapshot`);
  tab.endsWith = async (result) => {
    await tab.reaches("seen");
    assert.equal(statement(await tab.save("result")), statement(result));
    assert.equal((await tab.state()).has_confirmed, "true");
  };
  return tab;
}

/** A browser is the only racer who feeds, and holds its feed back. Of four spectators, two are fed by the others. */
export async function spectators() {
  const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
  const [browser, other, fox] = await Promise.all([chromium(), chromium(), firefox()]);
  const racer = await Tab.open("Racer", browser, PHONE);
  await racer.enter(`${page}/#seconds=40&players=4&bot`);
  await racer.reaches("lobby");
  await racer.page.select("#feed", "10");
  const [link, follow] = await Promise.all(["#link", "#watch-link"].map((it) => racer.page.$eval(it, (input) => input.value)));
  await racer.shoot("lobby");
  const watch = (name) => program(name, [skidline, "watch", follow, "--headless", "--places=0", `--result=${out}/${name}.json`]);
  const natives = [watch("early")];
  await natives[0].says(/Waiting for the race/);
  ["Ann", "Bob", "Cy"].forEach((name) => native(name, ["join", link]));

  await natives[0].says(/Watching from frame 0/);
  await racer.shows(960);
  const tabs = await Promise.all([sitDown("Phone", other, follow, PHONE), sitDown("Fox", fox, follow)]);
  natives.push(watch("late"));
  await natives[1].says(/Watching from frame/);
  const states = () => Promise.all(tabs.map((tab) => tab.state()));
  await until("the browsers feed the others", async () => (await states()).reduce((sum, it) => sum + Number(it.viewers), 0) === 2);
  const [seen, seenAt] = [await frameOf(tabs[0]), Date.now()];
  assert.equal((await racer.state()).phase, "racing");
  await tabs[0].shoot("watching");

  await racer.reaches("over");
  const result = await racer.save("result");
  // By the clock, and not in frames, of which a race that stalls has fewer in ten seconds.
  const heldBack = seenAt - firstSettled(seen);
  assert(heldBack >= 9500, `frame ${seen} was seen only ${heldBack} ms after it was raced`);
  for (const tab of tabs) await tab.endsWith(result);
  await tabs[0].shoot("seen");
  for (const { name, exited } of natives) {
    assert.equal(await exited, 0);
    assert.equal(statement(fs.readFileSync(`${out}/${name}.json`, "utf8")), statement(result));
  }
  return { page, tab: tabs[0], file: await racer.save("replay") };
}

/** The file that a browser saved, from another server, and a native seat's files, from the disk. */
export async function replays({ page, tab, file }) {
  const files = { "/good": file, "/changed": file.replace('"value":1,', '"value":0,') };
  await serveFiles((path) => files[path]);
  async function open(fragment, phase) {
    await tab.page.goto("about:blank");
    await tab.page.goto(`${page}/#${fragment}`);
    await tab.reaches(phase);
  }
  const picture = () => tab.page.$eval("#track", (canvas) => canvas.toDataURL());
  async function seek(frame) {
    await tab.page.$eval("#seek", (slider, value) => Object.assign(slider, { value }).dispatchEvent(new Event("input")), frame);
    await until(`it is at frame ${frame}`, async () => (await frameOf(tab)) === frame);
    return picture();
  }

  await open(`replay=${FILES}/good`, "replay");
  await until("it plays", async () => (await frameOf(tab)) > 30);
  await tab.page.tap("#pause");
  const there = await seek(600);
  await sleep(500);
  assert.equal(await frameOf(tab), 600);
  await tab.shoot("replay");
  assert((await seek(1500)) !== there && (await seek(600)) === there, "a frame looks the same from either side");
  await tab.page.keyboard.press("ArrowLeft");
  await until("it has gone back", async () => (await frameOf(tab)) === 300);
  await tab.page.keyboard.press("Space");
  await until("it plays on", async () => (await frameOf(tab)) > 330);

  await open(`replay=${FILES}/changed`, "problem");
  assert.match((await tab.state()).problem, /the seat did not sign/);

  await open("replay", "files");
  const folder = sh(`dirname $(find ${out}/Ann -name inputs.replay)`);
  await (await tab.page.$("#files")).uploadFile(...["inputs.replay", "result.json", "roster.json", "card"].map((name) => `${folder}/${name}`));
  await tab.reaches("replay");
  assert.match(await tab.text("#which"), /^Result verified, signed by \d of 4: Racer, /);
  await seek(Number(await tab.page.$eval("#seek", (slider) => slider.max)));
  await tab.shoot("finish");
}

/** A league's pages lead to a race while it runs, and then to its replay. Beside it a spectator shows browsers a race on plain UDP. */
export async function leagueLinks() {
  const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
  const league = await program("league", [skidline, "league", `--listen=${HERE}:8420`, `--data=${out}/league`, "--seats=2", "--seconds=30"]).says(/http:\S+/);
  await serveFiles((path) => fs.readFileSync(sh(`find ${out}/Ann -path '*${path}'`)));
  const replay = ["roster.json", "result.json", "inputs.replay"].map((name) => `${FILES}/{race}/${name}`);
  const browser = await chromium();
  const offers = [`--feed-at=${page}`, `--replay-link=${page}/#replay=${replay}`];
  const [ann] = [["Ann", offers], ["Bob", []]].map(([name, flags]) => native(name, ["join", "--league", league, "--no-relay", ...flags]));
  const bridged = bridge(page);
  const reader = await Tab.open("Reader", browser, SMALL);
  const offered = (text) =>
    until(`the league shows the link "${text}"`, async () => {
      await reader.page.goto(league);
      return reader.page.$$eval("a", (links, text) => links.find((it) => it.textContent.includes(text))?.href, text);
    });

  await ann.says(/Racing/);
  await sleep(5000);
  const tab = await sitDown("Live", browser, await offered("Live"));
  await ann.says(/Result verified/);
  await tab.endsWith(sh(`cat $(find ${out}/Ann -name result.json)`));
  await tab.page.close();
  await reader.page.goto(await offered("Replay"));
  await reader.reaches("replay");
  await bridged;
}

async function bridge(page) {
  for (const seat of [0, 1]) sh(`${skidline} keygen ${out}/${seat}.key`);
  const browser = await chromium();
  const flags = (seat) => [`--key=${out}/${seat}.key`, `--roster=${out}/roster.json`, `--data=${out}/${seat}`, `--feed=${HERE}:0`, "--seconds=30"];
  const peers = [0, 1].map((seat) => program(`peer${seat}`, [skidline, "peer", "--announce", `--listen=${HERE}:700${seat}`, ...flags(seat)]));
  const entries = await Promise.all(peers.map((it) => it.says(/\w+\+\w+@\S+(?=\n)/)));
  sh(`${skidline} roster ${entries.join(" ")} --out ${out}/roster.json`);
  const [peer] = peers;
  const relay = program("relay", [skidline, "watch", await peer.says(/skidline:watch=\S+/), "--headless", `--server=${page}`]);
  await relay.says(/Watching from frame/);
  await sleep(5000);
  const tab = await sitDown("Bridged", browser, await relay.says(/http:\S+#watch=\S+/));
  await peer.exited;
  await tab.endsWith(fs.readFileSync(`${out}/0/result.json`, "utf8"));
}
