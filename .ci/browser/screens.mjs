// What the page tells a player, and the ways on that it offers.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { HERE, PHONE, SMALL, Tab, chromium, native, out, serve, skidline, until } from "./world.mjs";

/** An address that no browser takes is refused when it is given. A seat names the servers that it can't use, and races without them. */
export async function iceServers() {
  for (const url of [`stun:${HERE}:3478?transport=udp`, `turn:a:b@${HERE}?transport=tls`, `stun:${HERE}:1,stun:${HERE}:2`, "stun:2001:db8::1", `turn:ann:@${HERE}`]) {
    const { status, stderr } = spawnSync(skidline, ["serve", `--ice=${url}`], { encoding: "utf8", timeout: 20_000 });
    assert.equal(status, 2, `${url} was not refused`);
    console.log(stderr.split("\n")[0]);
  }
  const [refused, tls] = [`stun:${HERE}:3479`, `${HERE}:5349`];
  const page = await serve(`--ice=${refused}`, `--ice=turns:ann:secret@${tls}`, `--ice=stun:[2001:db8::1]:3478`);
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  // A browser may refuse more than the standard does.
  await tab.page.evaluateOnNewDocument((refused) => {
    window.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(configuration) {
        if (JSON.stringify(configuration).includes(refused)) throw new DOMException("no", "SyntaxError");
        super(configuration);
      }
    };
  }, refused);
  await tab.enter(`${page}/#seconds=3&bot`);
  const guest = native("Guest", ["join", await tab.link()]);
  await tab.page.waitForSelector("#start:enabled");
  assert.equal(await tab.text("#servers"), `This seat can't use ${refused}: this browser refuses it.`);
  await tab.page.click("#start");
  await tab.reaches("over");
  assert.deepEqual(JSON.parse(JSON.parse(await tab.save("result")).statement).removed, []);
  await guest.says(new RegExp(`can't use turns:${tls}: it takes no connection`));
  await guest.says(/can't use stun:\[2001:db8::1\]:3478: .*IPv4/);
}

/** A guest waits for a host who is away. An error, and a wrong file, each leave a way on. */
export async function waysOn() {
  const page = await serve();
  const [host, guest] = await Promise.all(["Host", "Guest"].map(async (name) => Tab.open(name, await chromium(), PHONE)));
  await host.enter(page);
  const link = await host.link();
  await host.away(async () => {
    await guest.enter(link);
    await until("it is told", async () => /host can't be reached/.test(await guest.text("#card")));
    await guest.shoot("no-host");
  });
  await guest.page.waitForSelector("#names li:nth-child(2)", { visible: true });

  await guest.page.goto("about:blank");
  await guest.page.goto(link.slice(0, -4));
  await guest.reaches("problem");
  await guest.shoot("problem");
  await Promise.all([guest.page.waitForNavigation(), guest.page.click("#retry")]);
  await guest.reaches("problem");
  await Promise.all([guest.page.waitForNavigation(), guest.page.click("#host")]);
  await guest.reaches("name");
  assert.equal(await guest.text("#enter"), "Host a race");
}

/** The viewer says what is wrong with a file, and takes another. */
export async function wrongFile() {
  const tab = await Tab.open("Viewer", await chromium(), PHONE);
  await tab.page.goto(`${await serve()}/#replay`);
  await tab.reaches("files");
  for (const [name, text, words] of [["notes.txt", "Dear Ann", /^That is no replay\. Choose/], ["empty.skid", "", /roster is missing/]]) {
    fs.writeFileSync(`${out}/${name}`, text);
    await (await tab.page.waitForSelector("#files", { visible: true })).uploadFile(`${out}/${name}`);
    await until(`it says ${words}`, async () => words.test(await tab.text("#problem")), 30);
  }
  await tab.shoot("wrong");
}

/** A name is kept as it is typed, or its owner is told. The host sets the race's length, and sees that the link is copied. */
export async function lobby() {
  const tab = await Tab.open("Host", await chromium(), PHONE);
  await tab.page.goto(await serve());
  await tab.reaches("name");
  async function type(name) {
    await tab.page.$eval("#name", (input, value) => Object.assign(input, { value }).dispatchEvent(new Event("input")), name);
    return tab.text("#label");
  }
  assert.match(await type("🏁"), /race as Player/);
  await tab.shoot("name");
  assert.deepEqual([await type("नमस्ते"), await type("O'Neil")], ["", ""]);
  await tab.page.select("#seconds", "30");
  await tab.page.click("#enter");
  const link = await tab.link();
  await until("its lobby has been laid out", async () => /Send your friends/.test(await tab.text("#text")));
  await tab.page.click("#copy");
  assert.equal(await tab.text("#copy"), "Copied");
  native("नमस्ते", ["join", link]);
  await tab.page.waitForSelector("#start:enabled");
  assert.deepEqual((await tab.text("#names")).split("\n"), ["O'Neil", "नमस्ते"]);
  await tab.page.click("#start");
  await tab.reaches("racing");
  assert(await tab.page.evaluate(() => Object.values(sessionStorage).some((it) => JSON.parse(it).card?.seconds === 30)));
}

/** An upright phone can read its race. Escape asks first. The result marks who went, and says why the next race must wait. */
export async function upright() {
  const hosting = native("host", ["host", "--no-relay", "--players=3", "--seconds=20"]);
  const link = await hosting.says(/http:\S+#race=\S+/);
  const [phone, desk] = await Promise.all([["Phone", { ...PHONE, height: 720 }], ["Desk", SMALL]].map(async ([name, size]) => Tab.open(name, await chromium(), size)));
  await Promise.all([phone, desk].map((tab) => tab.enter(`${link}&bot`)));
  await phone.shows(120);
  await phone.shoot("race");
  const height = (it) => phone.page.$eval(it, (element) => element.getBoundingClientRect().height);
  assert((await height("#pad")) < 720 / 3 && (await height("#track")) > 720 / 2.5, "the pad has the room that the race needs");
  assert.match(await phone.text("#board"), /LAP 1.*Desk/s);
  assert(await phone.page.$eval("#board", (board) => [...board.querySelectorAll("*")].every((it) => parseFloat(getComputedStyle(it).fontSize) >= 13)));

  await desk.page.keyboard.press("Escape");
  await desk.shoot("question");
  await desk.page.keyboard.press("Escape");
  await sleep(1000);
  assert.equal((await desk.state()).phase, "racing");
  await desk.leave();
  await until("the phone is told", async () => /Desk left the race/.test(await phone.text("#board")));
  await phone.shoot("news");
  await phone.reaches("over");
  assert(await phone.page.$eval("#again", (it) => !it.disabled || /need this tab/.test(document.body.innerText)));
  await until("it has times and marks", async () => /Phone\s+\d+\.\d\d s.*Desk\s+left$/s.test(await phone.text("#names")), 30);
  await phone.shoot("result");
  await desk.reaches("over");
  assert(await desk.page.$("#save-replay:disabled"));
  assert.match(await desk.text("#replay-note"), /no replay.*no result/);
}

/** An upright phone has room for the standings of twelve, and its result has them all. */
export async function twelve() {
  const hosting = native("host", ["host", "--no-relay", "--players=2", "--seats=12", "--seconds=10"]);
  const phone = await Tab.open("Phone", await chromium(), { ...PHONE, height: 720 });
  await phone.enter(`${await hosting.says(/http:\S+#race=\S+/)}&bot`);
  const fit = (rows) => rows.length > 0 && rows.map((it) => it.getBoundingClientRect().bottom <= document.getElementById("pad").getBoundingClientRect().top);
  assert.deepEqual(await until("it has standings", () => phone.page.$$eval("#board li", fit)), Array(12).fill(true));
  await phone.shoot("race");
  await phone.reaches("over");
  assert.match(await phone.text("#text"), /Result verified.* of 12/);
  assert.equal((await phone.page.$$("#names li")).length, 12);
}

/** Two share a tab's keyboard, and two a native player's. The game's own bots make it eight. */
export async function couch() {
  const tab = await Tab.open("Tab", await chromium());
  await tab.page.goto(`${await serve()}/#seconds=8&players=2&kart=cruiser`);
  await tab.reaches("name");
  await tab.page.click("#more summary");
  await tab.page.select("#guests", "1");
  await tab.page.select("#grid", "8");
  await tab.shoot("form");
  await tab.page.type("#name", "Tab\n");
  const friend = native("Friend", ["join", await tab.link(), "--guests=1", "--kart=sprinter"]);
  await tab.shows(30);
  await tab.page.keyboard.down("ArrowUp");
  await tab.shows(120);
  await tab.shoot("race");
  await tab.reaches("over");
  await tab.shoot("result");
  const names = await tab.page.$$eval("#names li", (rows) => rows.map((it) => it.innerText));
  assert.deepEqual([/^Tab \+1/, /^Friend \+1/, /\(bot\)/, /./].map((name) => names.filter((it) => name.test(it)).length), [1, 1, 4, 8]);
  const { order } = JSON.parse(JSON.parse(await tab.save("result")).statement);
  assert.deepEqual(order.toSorted((a, b) => a - b), [0, 1, 20, 21, 100, 101, 102, 103]);
  await friend.says(new RegExp(`${order.indexOf(20) + 1}\\. Tab \\+1`));
}
