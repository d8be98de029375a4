// Tabs whose machines sleep, or have their clocks set.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { SMALL, Tab, chromium, native, serve, until } from "./world.mjs";

const HOUR = 3_600_000;

/** Runs in the page. A stop of over 30 s is a sleep: `performance.now()` leaves it out, and the date is set by `setInSleep`. */
function feignClocks(setInSleep) {
  const [steady, date] = [performance.now.bind(performance), Date.now];
  let [last, slept] = [steady(), 0];
  window.setBy = 0;
  Performance.prototype.now = () => {
    const now = steady();
    if (now - last > 30_000) [slept, window.setBy] = [slept + now - last, setBy + setInSleep];
    return (last = now) - slept;
  };
  Date.now = () => (performance.now(), date() + setBy);
  setInterval(() => performance.now(), 100);
}

async function open(name, url, setInSleep = 0) {
  const tab = await Tab.open(name, await chromium(), SMALL);
  await tab.page.evaluateOnNewDocument(feignClocks, setInSleep);
  await tab.page.goto(`${url}&name=${name}&bot`);
  return tab;
}

/** Two tabs of three sleep until the third player has given up on them. Any result would rank that one last. */
export async function sleepers(setInSleep) {
  const ann = await open("Ann", `${await serve()}/#players=3&seconds=25`, setInSleep);
  const link = await ann.link();
  const [tabs, cy] = [[ann, await open("Bob", link, setInSleep)], native("Cy", ["join", link])];
  await Promise.all(tabs.map((tab) => tab.shows(360)));
  const signal = (name) => tabs.forEach((tab) => process.kill(-tab.browser.process().pid, name));
  signal("SIGSTOP");
  await Promise.all([sleep(75_000), cy.says(/No result/)]);
  signal("SIGCONT");
  for (const tab of tabs) {
    await until("it is over", async () => (await tab.state()).phase === "over", 130);
    assert.match(await tab.text("#text"), /^No result/);
  }
}

/** Clocks are set an hour forward and back, in the lobby and in the race. It costs nobody a seat. */
export async function setClocks() {
  const ann = await open("Ann", `${await serve()}/#players=3&seconds=25`);
  const link = await ann.link();
  const bob = await open("Bob", link);
  await ann.page.waitForSelector("#names li:nth-child(2)");
  const set = (tab, by) => tab.page.evaluate((by) => (window.setBy += by), by);
  await Promise.all([set(ann, HOUR), set(bob, -HOUR)]);
  const tabs = [ann, bob, await open("Cy", link)];
  for (const [tab, frame, by] of [[bob, 180, HOUR], [ann, 600, -HOUR]]) {
    await tab.shows(frame);
    await set(tab, by);
  }
  const statements = [];
  for (const tab of tabs) {
    await tab.reaches("over");
    statements.push(JSON.parse(await tab.save("result")).statement);
  }
  assert.deepEqual([new Set(statements).size, JSON.parse(statements[0]).removed], [1, []]);
}
