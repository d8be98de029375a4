// Whatever has happened to a player, the page says so and has a way on.

import assert from "node:assert/strict";

import { PHONE, SMALL, Tab, chromium, native, serve, until } from "./world.mjs";

const open = (...names) => Promise.all(names.map(async (name) => Tab.open(name, await chromium(), SMALL)));
const says = (tab, selector, words) => until(`${tab.name} says ${words}`, async () => words.test(await tab.text(selector)));
const again = async (tab) => (await tab.page.waitForSelector("#again:enabled", { visible: true, timeout: 90_000 })).click();

/** The first tab hosts the rest, and so many native guests. Gives the link, once they race. */
async function race([host, ...guests], seconds, natives = 0) {
  await host.enter(`${await serve()}/#players=${1 + guests.length + natives}&seconds=${seconds}&bot`);
  const link = await host.link();
  await Promise.all(guests.map((tab) => tab.enter(`${link}&bot`)));
  for (let at = 0; at < natives; at++) native(`Native${at}`, ["join", link]);
  await Promise.all([host, ...guests].map((tab) => tab.shows(1)));
  return link;
}

export const ends = {};

/** A host closes its tab on the result. Its guest is offered to host, and is in the next race once the host has opened its link again. */
ends.host_returns = async () => {
  const [host, guest] = await open("Host", "Guest");
  const link = await race([host, guest], 3);
  await host.page.waitForSelector("#again:enabled", { visible: true, timeout: 90_000 });
  await host.page.close();
  await again(guest);
  await says(guest, "#ways", /^Host a race$/);
  const back = await Tab.open("Back", host.browser, SMALL);
  await back.page.goto(link);
  assert.equal(await until("it has found its place", async () => (await back.state()).phase?.match(/name|over/)?.[0]), "over");
  await again(back);
  await Promise.all([back, guest].map((tab) => tab.shows(1)));
};

/** The chat on the result works after a guest's reload in the race, after the host's, and after a reload on the result. */
ends.chat_after_reloads = async () => {
  const tabs = await open("Ann", "Bob", "Cy");
  const [ann, bob, cy] = tabs;
  await race(tabs, 20, 2);
  for (const tab of [bob, ann]) {
    await tab.page.reload();
    await tab.shows(Number((await cy.state()).frame) + 180);
  }
  async function say(speaker, text) {
    for (const tab of tabs.filter((it) => it !== speaker)) await says(speaker, "#listeners", new RegExp(`${tab.name} \\d+ ms`));
    await speaker.page.type("#line", `${text}\n`);
    for (const tab of tabs) await says(tab, "#lines", new RegExp(`<${speaker.name}> ${text}$`));
  }
  for (const tab of tabs) await tab.reaches("over");
  for (const tab of tabs) await say(tab, "well raced");
  await cy.page.reload();
  await say(cy, "still here");
};

/** A friend on its result is told that a lobby is open. If the race starts without it, it waits and is in the one after. */
ends.left_behind = async () => {
  const [host, friend] = await open("Host", "Friend");
  await host.enter(`${await serve()}/#players=3&seconds=6&bot`);
  await friend.enter(`${await host.link()}&bot`);
  const keen = native("Keen", ["join", await host.link(), "--races=3"]);
  await friend.reaches("over");
  assert.equal(await friend.text("#opened"), "");
  await again(host);
  await says(friend, "#opened", /has opened the lobby/);
  await (await host.page.waitForSelector("#start:enabled")).click();
  await host.shows(1);
  await again(friend);
  await says(friend, "#text", /^Result verified.*started without you/);
  await again(host);
  await friend.shows(1);
  await keen.says(/of 3[^]*of 2[^]*of 3/);
};

/** On the narrowest phone the widest name leaves its time in its row, and the choices of a race that can't go on are apart and can be read. */
ends.narrowest = async () => {
  const tab = await Tab.open("WWWWWWWWWW", await chromium(), { ...PHONE, width: 320, height: 640 });
  await tab.enter(`${await serve()}/#players=2&seconds=8&bot`);
  const rival = native("Rival", ["join", await tab.link(), "--races=2"]);
  await says(tab, "#names", /W\s+\d+\.\d\d s/);
  const areApart = (notes) =>
    notes.length > 0 &&
    notes.every((it) => {
      const [row, note] = [it.parentNode, it].map((it) => it.getBoundingClientRect());
      return row.height < 2 * note.height && note.top >= row.top && note.bottom <= row.bottom && row.right - parseFloat(getComputedStyle(it.parentNode).paddingRight) <= note.left;
    });
  // In one turn of the page, which makes the list anew at each change of its status.
  assert(await tab.page.$$eval("#names small", areApart), "a time has left its row, or a name can reach it");
  await tab.shoot("result");

  await again(tab);
  await tab.shows(1);
  rival.child.kill("SIGKILL");
  await says(tab, "#overdue", /counts as quitting/);
  await tab.shoot("overdue");
  const covered = (all) =>
    all.filter((it) => it.checkVisibility()).filter((it) => {
      const { left, right, top, bottom } = it.getBoundingClientRect();
      return [left + 9, right - 9].some((x) => !it.contains(document.elementFromPoint(x, (top + bottom) / 2)));
    }).map((it) => it.id);
  assert.deepEqual(await tab.page.$$eval("button", covered), []);
};

/** One of two reloads, and is told at once that this has ended the race. Its rival is given the choices. */
ends.reloaded_duel = async () => {
  const [host, guest] = await open("Host", "Guest");
  await race([host, guest], 60);
  await guest.shows(120);
  await guest.page.reload();
  await until("it is told", () => guest.page.$eval("#text", (it) => /can't go on after a reload/.test(it.textContent)));
  for (const tab of [host, guest]) await says(tab, "#overdue", /can't go on/);
};
