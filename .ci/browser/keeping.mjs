// What a tab keeps of its races.

import assert from "node:assert/strict";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { Record } from "./record.mjs";
import { PHONE, SMALL, Tab, chromium, firefox, native, out, serve, until } from "./world.mjs";

/** Opens a saved replay from the disk. */
async function view(tab, page, file) {
  fs.writeFileSync(`${out}/race.skid`, file);
  await tab.page.goto("about:blank");
  await tab.page.goto(`${page}/#replay`);
  await tab.reaches("files");
  await (await tab.page.$("#files")).uploadFile(`${out}/race.skid`);
  await tab.reaches("replay");
}

/** Three tabs and no other program but the server. The one in Firefox is away for a while, and gets what it missed from the others. */
export async function tabsAlone() {
  const [record, page] = [new Record(20, 3), await serve()];
  const tabs = await Promise.all(["Ann", "Bob", "Cy"].map(async (name) => Tab.open(name, await (name === "Cy" ? firefox() : chromium()), SMALL)));
  const [ann, bob, cy] = tabs;
  await ann.enter(`${page}/#players=3&seconds=20&delay=6&trace&bot`);
  const link = await ann.link();
  await Promise.all([bob, cy].map((tab) => tab.enter(`${link}&trace&bot`)));
  await Promise.all(tabs.map((tab) => tab.shows(300)));
  await record.fault("kill", cy.seat, 300, async () => {
    await cy.away(() => sleep(5000));
    await cy.reaches("racing");
  });
  for (const tab of tabs) await record.takeTab(tab);
  record.check();

  await cy.page.waitForSelector("#save-replay:enabled", { timeout: 60_000 });
  const file = await cy.save("replay");
  await cy.page.reload();
  await cy.reaches("over");
  await cy.page.waitForSelector("#save-replay:enabled");
  assert.equal(await cy.save("replay"), file);
  assert.match(await cy.text("#names"), /^(\w+\s+\d+\.\d\d s\s*){3}$/);
  await view(cy, page, file);
  assert.match(await cy.text("#which"), /^Result verified.*Ann/);
  await cy.shoot("replay");

  // One at a time, and as an editor may have saved them.
  await ann.page.goto("about:blank");
  await ann.page.goto(`${page}/#replay`);
  const roster = file.slice(0, file.indexOf("\n"));
  for (const [text, encoding] of [[roster, "utf16le"], [file.slice(roster.length), "utf8"]]) {
    fs.writeFileSync(`${out}/${encoding}`, `\ufeff${text}`, encoding);
    await ann.reaches("files");
    await (await ann.page.$("#files")).uploadFile(`${out}/${encoding}`);
    if (text === roster) await until("it asks for more", async () => /result is missing/.test(await ann.text("#problem")));
  }
  await ann.reaches("replay");
  await Promise.all([ann.page.waitForNavigation(), ann.page.click("#another")]);
  await ann.reaches("files");
  await ann.page.click("#to-race");
  await ann.page.waitForSelector("body[data-phase=name]");
}

/** A new tab whose database never answers races all the same, and is warned. */
export async function stuckDatabase() {
  const hosting = native("host", ["host", "--no-relay", "--players=2", "--seconds=3"]);
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  await tab.page.evaluateOnNewDocument(() => (IDBFactory.prototype.open = IDBFactory.prototype.deleteDatabase = () => ({})));
  await tab.enter(`${await hosting.says(/http:\S+#race=\S+/)}&bot`);
  await tab.reaches("over");
  assert.match(await tab.text("#text"), /^Result verified/);
  assert.match(await tab.text("#warning"), /won't keep your results/);
}

/** A tab that comes back to its race does not wait for the database. Here its patience with that never ends. */
export async function stuckRejoin() {
  const hosting = native("host", ["host", "--no-relay", "--players=2", "--seconds=300"]);
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  await tab.enter(`${await hosting.says(/http:\S+#race=\S+/)}&bot`);
  await tab.shows(1);
  await tab.page.evaluateOnNewDocument(() => {
    IDBFactory.prototype.open = IDBFactory.prototype.deleteDatabase = () => ({});
    const set = setTimeout;
    globalThis.setTimeout = (call, ms, ...more) => (ms === 4000 ? 0 : set(call, ms, ...more));
  });
  await tab.page.reload();
  await tab.reaches("racing");
  // As after a crash, when it has left no word.
  const waits = await tab.page.evaluate(async () => {
    const { findLocker } = await import("./locker.js");
    const found = findLocker(new URLSearchParams(location.hash.slice(1)).get("race")).then(() => false);
    return Promise.race([found, new Promise((resolve) => setTimeout(resolve, 1500, true))]);
  });
  assert(waits, "known issue R864 is gone, so take it out of the README");
}

/** Known issue W257: nobody is left who has the result. */
export async function rivalsGone() {
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  await tab.enter(`${await serve()}/#players=3&seconds=5&bot`);
  const link = await tab.link();
  const rivals = ["Ann", "Bob"].map((name) => native(name, ["join", link]));
  await tab.shows(1);
  await tab.away(() => Promise.all(rivals.map((it) => it.says(/Result verified/).then(() => it.exited))));
  await until("it has the result, or is told how long it waits", async () => (await tab.state()).phase === "over" || /a minute/.test(await tab.text("#held-up")));
  assert.equal((await tab.state()).phase, "racing", "known issue W257 is gone, so take it out of the README");
}

/** A proof that comes after the result is offered, and joins that race on the shelf. No rival here cheats, so it is put in the locker. */
export async function lateProof() {
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  await tab.enter(`${await serve()}/#players=2&seconds=3&bot`);
  native("Rival", ["join", await tab.link()]);
  await tab.reaches("over");
  const file = new URL("locker.js", tab.page.url()).href;
  await tab.away(async () => {
    await tab.page.goto(file);
    // It is dated as any change is, since a host's locker has a copy in the database, and the newer one wins.
    await tab.page.evaluate(() => {
      for (const [name, it] of Object.entries(sessionStorage)) {
        sessionStorage.setItem(name, name.endsWith("/at") ? Date.now() : it.replace('"proof":null', '"proof":"two inputs"'));
      }
    });
  });
  await tab.reaches("over");
  assert.equal(await tab.save("proof"), "two inputs");
  await tab.page.waitForSelector("#shelf .proof");
}

/** A reloaded tab can't reach the rivals who have what it missed. */
export async function gapStays() {
  const hosting = native("host", ["host", "--no-relay", "--players=2", "--seconds=15"]);
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  await tab.page.evaluateOnNewDocument(() => {
    window.WebSocket = class extends WebSocket {
      constructor(url) {
        super(url.replace("-replay-", "-elsewhere-"));
      }
    };
  });
  await tab.enter(`${await hosting.says(/http:\S+#race=\S+/)}&bot`);
  await tab.shows(240);
  await tab.away(() => sleep(5000));
  await tab.reaches("over");
  await tab.page.waitForSelector("#again:enabled", { timeout: 60_000 });
  assert(await tab.page.$("#save-replay:disabled"), "it offers a replay that won't play");
  await until("it says why", async () => /no replay.*missed/.test(await tab.text("#replay-note")));
}

/** A thumb that goes on tapping over the line loses nothing, and nor do the next race and a reload. */
export async function thumb() {
  const page = await serve();
  const tab = await Tab.open("Phone", await chromium(), { ...PHONE, height: 720 });
  await tab.enter(`${page}/#players=2&seconds=5`);
  native("Rival", ["join", await tab.link(), "--races=2"]);
  await tab.shows(1);
  const again = () => tab.page.$eval("#again", (it) => (({ x, y, width }) => (width && !it.disabled ? [x + 20, y + 20] : null))(it.getBoundingClientRect()));
  // In the page, so that a busy machine leaves no gap between taps. A real one follows, once it would hit the button.
  await tab.page.evaluate(() => {
    const tap = (name) => document.body.dispatchEvent(new PointerEvent(name, { bubbles: true, pointerType: "touch" }));
    window.tapping = setInterval(() => (tap("pointerdown"), tap("pointerup")), 330);
  });
  await tab.page.touchscreen.tap(...(await until("it could race again", again)));
  await sleep(500);
  assert.equal((await tab.state()).phase, "over");
  await tab.page.evaluate(() => clearInterval(tapping));
  await tab.page.waitForSelector("#save-replay:enabled");
  const files = { result: await tab.save("result"), roster: await tab.save("roster"), replay: await tab.save("replay") };
  await tab.shoot("result");

  await tab.page.tap("#again");
  await tab.shows(1);
  await tab.reaches("over");
  await tab.page.reload();
  await tab.reaches("over");
  await tab.page.tap("#shelf summary");
  const first = "#shelf article:nth-of-type(2)";
  await tab.page.waitForSelector(first);
  await tab.page.screenshot({ path: `${out}/shelf.png`, fullPage: true });
  for (const [what, file] of Object.entries(files)) assert.equal(await tab.save(what, `${first} .${what}`), file);
  const watch = await tab.page.$eval(`${first} a`, (it) => it.href);
  await tab.page.goto("about:blank");
  await tab.page.goto(watch);
  await tab.reaches("replay");
}
