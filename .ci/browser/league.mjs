// A tab in a league.

import assert from "node:assert/strict";
import crypto from "node:crypto";
import fs from "node:fs";

import { HERE, PHONE, SMALL, Tab, chromium, firefox, home, machine, native, out, program, relay, serve, sh, skidline, until } from "./world.mjs";

const LEAGUE = `http://${HERE}:8420`;
const RELAY = "turn:198.51.100.19:3478";
const read = (path) => fetch(`${LEAGUE}/v1/${path}`).then((it) => it.json(), () => ({}));
const says = (tab, selector, words) => until(`${tab.name} says ${words}`, async () => words.test(await tab.text(selector)));
/** A busy machine can make anyone seem far. */
const rival = (name) => native(name, ["join", "--league", LEAGUE, "--far"]);
const kill = (it) => (it.child.kill("SIGKILL"), it.exited);

/** Gives the link, on another origin than the league's, and a function that starts the league. */
async function open(seconds) {
  await relay("turn", 9, machine(9)).says(/Total General servers/);
  const flags = `--listen ${HERE}:8420 --data ${out}/league --seats 4 --patience 0 --seconds ${seconds} --relay one=${RELAY},${RELAY}?transport=tcp --relay-secret secret`;
  async function start() {
    const league = program("league", [`${skidline}-league`, ...flags.split(" ")]);
    await until("the league answers", async () => (await read("league")).key);
    return league;
  }
  return [`${await serve()}/#league=${LEAGUE}&bot&far`, start];
}

/** Notes in `entries` what the tab asks of the queue. */
const overhear = (tab) =>
  tab.page.evaluateOnNewDocument(() => {
    const fetch = window.fetch;
    window.entries = [];
    window.fetch = (request, ...rest) => {
      if (request.url?.endsWith("/v1/queue") && request.method === "POST") request.clone().json().then((it) => entries.push(it));
      return fetch(request, ...rest);
    };
  });

/** Gives the tab's database that many more papers, of races that the league has never had. Their receipts are looked at first. */
async function addOldPapers(tab, race, count) {
  const seed = fs.readFileSync(`${out}/league/league.key`, "utf8").trim();
  const secret = crypto.createPrivateKey({ key: Buffer.from(`302e020100300506032b657004220420${seed}`, "hex"), format: "der", type: "pkcs8" });
  const papers = Array.from({ length: count }, (_, at) => {
    const old = String(at).padStart(race.length, "0");
    const text = JSON.stringify({ race: old, paper: "0".repeat(64), is_for_a_record: false, state: "finished", since: 0, folio: { book: "0".repeat(16), number: 1 } });
    const signature = crypto.sign(null, Buffer.from(`skidline league receipt\n${text}`), secret).toString("hex");
    return { id: `old/${old}`, race: old, kind: "result", file: "{}", call: "null", receipt: JSON.stringify({ text, signature }) };
  });
  await tab.page.evaluate(async (league, papers) => {
    const store = (await import("./database.js")).storeOf("skidline/league", "league");
    await store((it) => papers.map((paper) => it.add(paper, ["paper", league, paper.id]))[0]);
  }, (await read("league")).key, papers);
}

/** Two tabs race two native players, and one is reloaded. The league is down at the finish, and then hears only from a tab that was closed. */
export async function league() {
  const [link, start] = await open(20);
  await kill(await start());
  sh(`cp -a ${out}/league ${out}/backup`);
  let league = await start();
  const [tab, fox] = await Promise.all([chromium(home(1, "symmetric")), firefox()].map(async (it, at) => Tab.open(["Tab", "Fox"][at], await it, SMALL)));
  for (const it of [tab, fox]) {
    await overhear(it);
    await it.enter(link);
    const { delays } = await until(`${it.name} has timed the relay`, () => it.page.evaluate(() => entries.find(({ delays }) => "one" in delays)));
    console.log(`${it.name} is ${delays.one} ms from the relay`);
  }

  const second = await Tab.open("Second", tab.browser, SMALL);
  await second.page.goto(link);
  await says(second, "#problem", /Another tab of this browser is in this league/);
  await says(tab, "#text", /You have left the queue/);
  await second.page.close();
  await tab.page.bringToFront();
  await says(tab, "#text", /Waiting for rivals/);
  await tab.shoot("queue");

  const rivals = ["Ann", "Bob"].map(rival);
  await Promise.all([tab, fox].map((it) => it.shows(120)));
  await tab.page.reload();
  await tab.shows(Number((await fox.state()).frame) + 120);
  await kill(league);
  for (const it of [tab, fox]) await says(it, "#papers", /^Your result is kept until the league has confirmed it: the league does not answer\.$/);
  for (const it of rivals) await it.says(/Result verified/).then(() => kill(it));
  const { statement } = JSON.parse(await tab.save("result"));
  assert.equal(JSON.parse(await fox.save("result")).statement, statement);
  const { race, removed } = JSON.parse(statement);
  assert.deepEqual(removed, []);
  await Promise.all([fox.browser.close(), tab.page.close()]);

  // So late that no seat is kept for it.
  league = await start();
  const later = await Tab.open("Later", tab.browser, SMALL);
  await later.page.evaluateOnNewDocument(() => ((now) => (Date.now = () => now() + 86_400_000))(Date.now));
  await later.page.goto(link);
  await later.reaches("name");
  await says(later, "#papers", /^The league has counted the result\.$/);
  const key = (await later.page.$eval("#standing", (it) => it.href)).split("/").pop();
  const isCounted = async () => (await read(`races/${race}`)).placings?.some((it) => it.key === key && it.place != null);
  await until("the tab's key is placed", isCounted);

  // More than two checks can ask about.
  await addOldPapers(later, race, 130);
  await kill(league);
  sh(`rm -r ${out}/league; mv ${out}/backup ${out}/league`);
  await later.away(async () => {
    await start();
    assert(!(await isCounted()));
  });
  await until("the restored league has the race again", isCounted);

  fs.writeFileSync(`${out}/player.key`, await later.save("key"));
  const elsewhere = await Tab.open("Elsewhere", await later.browser.createBrowserContext(), SMALL);
  await elsewhere.page.goto(link);
  await elsewhere.reaches("name");
  await (await elsewhere.page.$("#key")).uploadFile(`${out}/player.key`);
  await elsewhere.page.type("#name", "Tab\n");
  await elsewhere.reaches("queue");
  assert((await elsewhere.page.$eval("#standing", (it) => it.href)).endsWith(key));
}

/** A rival shows a fork once the finish is ruled. The tab's network lets out no UDP. */
export async function leagueProof() {
  const [link, start] = await open(15);
  await start();
  const office = machine(1);
  sh(`ip netns exec ${office} nft 'table ip shut { chain out { type filter hook output priority 0; meta l4proto udp drop; }; }'`);
  const tab = await Tab.open("Tab", await chromium(office), SMALL);
  await overhear(tab);
  await tab.enter(link);
  const { delays } = await until("it has timed the relay", () => tab.page.evaluate(() => entries.find(({ delays }) => "one" in delays)));
  console.log(`by TCP it is ${delays.one} ms from the relay`);
  for (const it of ["one", "other"]) program(it, [skidline, "join", "--league", LEAGUE, "--far", "--headless", "--name=Ann", `--data=${out}/${it}`]);
  program("Cheat", [process.env.LATE_CHEAT, LEAGUE, `${out}/Cheat`]);
  await says(tab, "#papers", /The league has your proof that a rival cheated/);
  await says(tab, "#papers", /The league has counted the result/);
  const reports = async () => (await (await fetch(`${LEAGUE}/metrics`)).text()).match(/^\w*summaries_total.*$/gm) ?? [];
  await until("all three have reported", async () => (await reports()).reduce((sum, it) => sum + Number(it.split(" ").pop()), 0) === 3);
  await tab.page.reload();
  await says(tab, "#papers", /The league has your proof that a rival cheated/);
  await tab.page.setViewport({ width: 800, height: 700 });
  await tab.shoot("result");

  for (const what of ["proof", "roster"]) fs.writeFileSync(`${out}/${what}.json`, await tab.save(what));
  sh(`${skidline} verify --proof ${out}/proof.json --roster ${out}/roster.json`);
  assert.equal(JSON.parse(JSON.parse(await tab.save("receipt")).text).state, "finished");
  const fined = async () => (await read("leaderboard")).players.filter((it) => it.fine > 0).map((it) => it.name).join();
  assert.equal(await until("someone is fined", fined), "Cheat");
  await tab.page.waitForSelector("#again:enabled", { timeout: 90_000 });
  await tab.page.click("#again");
  await until("it queues again", () => tab.page.evaluate(() => entries.length));
  await readThePages(tab);
}

/** On a phone, from the tab's link to its standing. Two players are called Ann. */
async function readThePages(tab) {
  await tab.page.goto(await tab.page.$eval("#standing", (it) => it.href));
  await tab.page.setViewport(PHONE);
  assert.match(await tab.text("main"), /^Tab.*Change of rating/is);
  const rows = await until("it finds both", async () => {
    await Promise.all([tab.page.waitForNavigation(), tab.page.type("input[type=search]", "ann\n")]);
    const found = await tab.page.$$eval("td:has(bdi)", (cells) => cells.map((it) => it.innerText));
    return found.length === 2 && found;
  });
  assert.notEqual(rows[0], rows[1]);
  await tab.page.goto(`${LEAGUE}/no/such`);
  await Promise.all([tab.page.waitForNavigation(), tab.page.click("nav a")]);
  assert.equal(await tab.text("h1"), "Leaderboard");
}

/** Two of four crash, and the tab leaves. Its record goes to the league at once, since it may be closed while it stays on for the fourth. */
export async function leagueRecord() {
  const [link, start] = await open(60);
  await start();
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  await tab.enter(link);
  const [, ...quitters] = ["Ann", "Bob", "Cy"].map(rival);
  await tab.shows(200);
  await Promise.all(quitters.map(kill));
  await (await tab.page.waitForSelector("#leave-now", { visible: true, timeout: 90_000 })).click();
  await until("it is handed in", () => tab.page.$eval("#papers", (it) => /The league has your record/.test(it.textContent)));
  assert.equal((await tab.state()).phase, "leaving");
}

/** The tab is away at the finish, and its rivals have gone when it is back. The league gives it the result. */
export async function leagueMissedResult() {
  const [link, start] = await open(5);
  const league = await start();
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  await tab.enter(link);
  const rivals = ["Ann", "Bob", "Cy"].map(rival);
  await tab.shows(1);
  await tab.away(() => Promise.all(rivals.map((it) => it.says(/The league has counted the result/).then(() => it.exited))));
  await says(tab, "#papers", /The league has counted the result/);
  const { statement } = JSON.parse(await tab.save("result"));
  assert.equal((await read(`races/${JSON.parse(statement).race}/result`)).statement, statement);
  const receipt = await tab.save("receipt");
  // Each new page has the result before it has the receipt, and must not store the one in place of both.
  await kill(league);
  for (const _ of ["first", "second"]) {
    await tab.page.reload();
    await says(tab, "#papers", /The league has counted the result/);
    assert.equal(await tab.save("receipt"), receipt);
  }
}

/** The database sticks in a race. The tab rejoins with no wait for it, and hands in. A new tab says why it can't queue. */
export async function leagueStuckDatabase() {
  const [link, start] = await open(20);
  await start();
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  await tab.enter(link);
  ["Ann", "Bob", "Cy"].map(rival);
  await tab.shows(1);
  const stick = (it, never) =>
    it.page.evaluateOnNewDocument((never) => {
      IDBFactory.prototype.open = IDBFactory.prototype.deleteDatabase = () => ({});
      const set = setTimeout;
      // Until it races, no patience with the disk ever ends.
      globalThis.setTimeout = (call, ms, ...more) => set(function late() {
        never.includes(ms) && !document.body.dataset.seat ? set(late, 100) : call(...more);
      }, ms);
    }, never);
  await stick(tab, [4000, 10_000]);
  await tab.page.reload();
  await tab.reaches("racing");
  await says(tab, "#papers", /The league has counted the result/);
  await says(tab, "#warning", /won't store your result/);

  const fresh = await Tab.open("Fresh", await tab.browser.createBrowserContext(), SMALL);
  await stick(fresh, []);
  await fresh.page.goto(link);
  await says(fresh, "#problem", /storage does not answer/);
}

/** A tab is told who waits. Its kart and its vote for a track reach its rivals, whose game would otherwise be another. */
export async function leagueChoice() {
  const [link, start] = await open(4);
  await start();
  const tab = await Tab.open("Tab", await chromium(), SMALL);
  await tab.enter(`${link}&kart=sprinter&track=7`);
  await says(tab, "#text", /Nobody else is in the queue/);
  const first = native("Ann", ["join", "--league", LEAGUE, "--far", "--kart=cruiser"]);
  await first.says(/2 players are in the queue/);
  await says(tab, "#text", /2 players are in the queue/);
  for (const it of [first, rival("Bob"), rival("Cy")]) await it.says(/The vote has gone to track 7[^]*Result verified/);
  await says(tab, "#text", /Result verified/);
}
