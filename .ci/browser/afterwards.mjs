// What a tab can get, and what it keeps, once its race is over.

import assert from "node:assert/strict";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { PHONE, SMALL, Tab, chromium, native, out, serve, sh, skidline, until } from "./world.mjs";

const LINK = /http:\S+#race=\S+/;
const TIME = /\d+\.\d\d s/g;

const statement = async (tab) => JSON.parse(await tab.save("result")).statement;
const enabled = (tab, button) => tab.page.waitForSelector(`#${button}:enabled`, { timeout: 90_000 });
const isDone = (tab) => tab.reaches("over").then(() => enabled(tab, "again"));

/** A race of a tab that hosts, a tab that is its guest, and a native seat, two seconds in. */
async function three() {
  const page = await serve();
  const [host, guest] = await Promise.all(["Host", "Guest"].map(async (name) => Tab.open(name, await chromium(), SMALL)));
  await host.enter(`${page}/#players=3&seconds=10&bot`);
  await guest.enter(`${await host.link()}&bot`);
  const rival = native("Rival", ["join", await host.link()]);
  await guest.shows(120);
  return { host, guest, rival };
}

/** A tab comes back when the others have finished. It gets the result and a replay that `skidline replay` confirms. */
export async function missedResult() {
  const { host, guest, rival } = await three();
  await guest.away(() => Promise.all([isDone(host), rival.exited]));
  await guest.reaches("over");
  assert.equal(await statement(guest), await statement(host));
  await enabled(guest, "save-replay");
  fs.writeFileSync(`${out}/race.skid`, await guest.save("replay"));
  assert.match(sh(`${skidline} replay ${out}/race.skid`), /^confirmed/);
  await until("it has the host's times", async () => (await guest.text("#names")) === (await host.text("#names")));
}

/** A tab whose animation frames stop over the finish has the times all the same. */
export async function hiddenFinish() {
  const { host, guest } = await three();
  await guest.page.evaluate(() => {
    const [request, held] = [requestAnimationFrame, []];
    window.requestAnimationFrame = (frame) => held.push(frame);
    window.unhide = () => held.forEach((window.requestAnimationFrame = request).bind(window));
  });
  await isDone(host);
  await guest.page.evaluate(() => unhide());
  await guest.reaches("over");
  const times = async (tab) => String((await tab.text("#names")).match(TIME));
  await until("it has the times", async () => (await times(host)) !== "null" && (await times(guest)) === (await times(host)));
  await until("it has kept them", async () => (await guest.page.$eval("#races", (it) => it.textContent)).match(TIME));
}

/** A finger that is held over the line presses nothing. A reload leaves the kept race as it was. When the host has gone, there is a way on. */
export async function lastScreen() {
  const hosting = native("host", ["host", "--no-relay", "--players=2", "--seconds=5"]);
  const tab = await Tab.open("Phone", await chromium(), { ...PHONE, height: 720 });
  await tab.enter(await hosting.says(LINK));
  await tab.shows(1);
  const touch = (name) => tab.page.evaluate((name) => document.body.dispatchEvent(new PointerEvent(name, { bubbles: true, pointerType: "touch" })), name);
  await touch("pointerdown");
  await isDone(tab);
  await sleep(1200);
  assert(await tab.page.$("#card[inert]"), "the card takes taps from a thumb that has not rested");
  await touch("pointerup");

  const kept = () => tab.page.$eval("#races", (it) => it.querySelector(".hint")?.textContent);
  const before = await until("the race is kept", kept);
  await tab.page.evaluateOnNewDocument(() => {
    const now = Date.now;
    Date.now = () => now() + 3_600_000;
  });
  await tab.page.reload();
  await isDone(tab);
  await hosting.exited;
  await tab.page.tap("#again");
  await until("it is told", async () => /There is no next race/.test(await tab.text("#text")));
  assert.equal(await kept(), before);
  assert.equal(await tab.text("#ways"), "Host a race");
  await tab.page.reload();
  await tab.reaches("over");
  await Promise.all([tab.page.waitForNavigation(), tab.page.click("#host")]);
  await tab.reaches("name");
}

/** A tab whose seat has finished in another loses no kept result, and shows it. The copy of a tab on its result is another player. */
export async function oldTabs() {
  const hosting = native("host", ["host", "--no-relay", "--players=2", "--seconds=15", "--races=2", "--server", await serve()]);
  const [link, browser] = [`${await hosting.says(LINK)}&bot`, await chromium()];
  const old = await Tab.open("Old", browser, SMALL);
  await old.enter(link);
  await old.shows(60);
  let kept;
  const shelf = (tab) => tab.page.$eval("#races", (it) => it.querySelector(".result") && it.querySelector(".hint").textContent);
  await old.away(async () => {
    const tab = await Tab.open("New", browser, SMALL);
    await tab.page.goto(link);
    await isDone(tab);
    kept = await until("the result is kept", () => shelf(tab));
    await until("it has its times", async () => (await tab.text("#names")).match(TIME));
    const storage = await tab.page.evaluate(() => Object.entries(sessionStorage));
    const copy = await Tab.open("Copy", browser, SMALL);
    await copy.page.goto(new URL("locker.js", link).href);
    await copy.page.evaluate((all) => all.forEach((entry) => sessionStorage.setItem(...entry)), storage);
    // However busy the machine is, the first tab has time to answer.
    await copy.page.evaluateOnNewDocument(() => {
      const wait = setTimeout;
      window.setTimeout = (then, ms) => wait(then, 10 * ms);
    });
    await copy.page.goto(link);
    await copy.reaches("name");
    await old.page.bringToFront();
    hosting.child.kill("SIGKILL");
  });
  await old.reaches("over");
  assert.match(await old.text("#text"), /^Result verified/);
  assert.equal(await shelf(old), kept);
}

/** A guest's tab is in the second lobby again when its host is back from a long pause. */
export async function secondLobby() {
  const hosting = native("host", ["host", "--no-relay", "--players=3", "--seconds=3", "--races=2"]);
  const [link, tab] = [await hosting.says(LINK), await Tab.open("Tab", await chromium(), SMALL)];
  await tab.enter(`${link}&bot`);
  native("Rival", ["join", link]);
  await isDone(tab);
  await tab.page.click("#again");
  const says = (words) => until(`it says ${words}`, async () => words.test(await tab.text("#text")));
  await says(/The host starts/);
  hosting.child.kill("SIGSTOP");
  await says(/host can't be reached/);
  hosting.child.kill("SIGCONT");
  await says(/The host starts/);
}

/** A native seat fills the gap of a tab that was away. */
export async function nativeFillsGap() {
  const hosting = native("host", ["host", "--no-relay", "--players=2", "--seconds=15", "--races=2"]);
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  await tab.enter(`${await hosting.says(LINK)}&bot`);
  await tab.shows(240);
  await tab.away(() => sleep(5000));
  await tab.reaches("over");
  await enabled(tab, "save-replay");
}

/** Native guests of a tab can feed spectators, and fill its gap. */
export async function nativeGuests() {
  const tab = await Tab.open("Host", await chromium(), SMALL);
  await tab.enter(`${await serve()}/#players=3&seconds=15&bot`);
  const link = await tab.link();
  const [guest] = ["Ann", "Bob"].map((name) => native(name, ["join", link, "--races=2", "--feed"]));
  assert.equal(await guest.says(/nobody can watch|#follow=/), "#follow=");
  await tab.shows(240);
  await tab.away(() => sleep(5000));
  await tab.reaches("over");
  await enabled(tab, "save-replay");
}

/** A spectator who reloads when no feed is left still has the result, and the way to the next race. */
export async function seenAgain() {
  const hosting = native("host", ["host", "--no-relay", "--players=2", "--seconds=15", "--races=2", "--feed"]);
  const tab = await Tab.open("Fan", await chromium(), SMALL);
  await tab.page.goto(await hosting.says(/http:\S+#follow=\S+/));
  await tab.reaches("waiting");
  native("Guest", ["join", await hosting.says(LINK)]);
  await tab.reaches("seen");
  const seen = async () => [await tab.text("#text"), await tab.text("#names"), await tab.save("result"), await tab.save("roster")];
  const before = await seen();
  hosting.child.kill("SIGKILL");
  await hosting.exited;
  await tab.page.reload();
  await tab.reaches("seen");
  assert.deepEqual(await seen(), before);
  await tab.page.click("#again");
  await tab.page.waitForSelector("body[data-phase=waiting]", { timeout: 90_000 });
}

/** The races that a browser kept are there when the same player hosts again. */
export async function nextEvening() {
  const evening = () => native("host", ["host", "--no-relay", "--players=2", "--seconds=3"]);
  const [tab, hosting] = [await Tab.open("Tab", await chromium(), SMALL), evening()];
  await tab.enter(`${await hosting.says(LINK)}&bot`);
  await isDone(tab);
  await tab.page.waitForSelector("#races article");
  await tab.page.goto("about:blank");
  await hosting.exited;
  await until("its server has ended", () => !sh("pgrep -f -- '--[u]ntil-idle' || true"));
  fs.rmSync(`${out}/host.log`);
  const link = await evening().says(LINK);
  await tab.page.goto(link);
  await tab.page.waitForSelector("#races article");

  fs.rmSync(`${out}/host.log`);
  const beside = await evening().says(LINK);
  assert.equal(new URL(beside).port, new URL(link).port, "a host whose last server is still up has another address");
}
