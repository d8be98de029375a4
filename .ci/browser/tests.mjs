// node tests.mjs TEST FOLDER, by .ci/browsers.

import assert from "node:assert/strict";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { hiddenFinish, lastScreen, missedResult, nativeFillsGap, nativeGuests, nextEvening, oldTabs, secondLobby, seenAgain } from "./afterwards.mjs";
import { setClocks, sleepers } from "./clocks.mjs";
import { ends } from "./ends.mjs";
import { figures } from "./figures.mjs";
import { hiddenAddress, hiddenSwap } from "./hiding.mjs";
import { gapStays, lateProof, rivalsGone, stuckDatabase, stuckRejoin, tabsAlone, thumb } from "./keeping.mjs";
import { league, leagueChoice, leagueMissedResult, leagueProof, leagueRecord, leagueStuckDatabase } from "./league.mjs";
import { links } from "./links.mjs";
import { company, fitted, party, regulars } from "./party.mjs";
import { Record } from "./record.mjs";
import { couch, iceServers, lobby, twelve, upright, waysOn, wrongFile } from "./screens.mjs";
import { leagueLinks, replays, sitDown, spectators } from "./watching.mjs";
import { HERE, PHONE, Tab, chromium, firefox, home, machine, native, network, out, program, sh, skidline, until } from "./world.mjs";

const LINK = /http:\S+#race=\S+/;
const TICKET = /skid1\S+/;

const host = (players, seconds, flags = [], on) => native("host", ["host", "--no-relay", "--players", players, "--seconds", seconds, ...flags], on);

async function reload(tab) {
  await tab.page.reload();
  await tab.reaches("racing");
}

/** Presses and lets go a few times. */
async function play(down, up) {
  for (let presses = 0; presses < 4; presses++) {
    await down();
    await sleep(120);
    await up();
    await sleep(120);
  }
}

/** How often a seat's button went down in the race as `witness` settled it. */
function presses(record, seat, witness) {
  const inputs = record.trace(witness).filter((it) => it.ev === "settle").map((it) => it.inputs[seat]);
  return inputs.filter((input, at) => input === 1 && inputs[at - 1] !== 1).length;
}

const tests = {
  /** Chromium, a phone, Firefox and native peers, through two reloads, a hidden tab, a crash of the host, and the death of the server. A spectator comes late. */
  async mixed() {
    const [record, hosting] = [new Record(50), host(6, 50, ["--feed", "--input-delay=6"])];
    const [link, ticket] = [await hosting.says(LINK), await hosting.says(TICKET)];
    const [desk, phone, fox] = await Promise.all([
      chromium().then((it) => Tab.open("Desk", it, { width: 1024, height: 576 })),
      chromium().then((it) => Tab.open("Phone", it, PHONE)),
      firefox().then((it) => Tab.open("Fox", it)),
    ]);
    await Promise.all([desk.enter(`${link}&trace&feed=0`), phone.enter(`${link}&trace`), fox.enter(`${link}&trace&bot`)]);
    await Promise.all([desk, phone, fox].map((tab) => tab.reaches("lobby")));
    native("Ticket", ["join", ticket]);
    await phone.page.waitForSelector("#names li:nth-child(5)");
    await phone.shoot("lobby");
    native("Link", ["join", link]);
    await Promise.all([desk, phone, fox].map((tab) => tab.shows(120)));
    await Promise.all([
      play(() => desk.page.keyboard.down("Space"), () => desk.page.keyboard.up("Space")),
      play(() => phone.page.touchscreen.touchStart(200, 500), () => phone.page.touchscreen.touchEnd()),
    ]);
    await hosting.says(/4 by WebRTC/);

    await phone.shows(360);
    await record.fault("kill", desk.seat, 360, () => reload(desk));
    await phone.shows(780);
    await record.fault("kill", fox.seat, 780, () => reload(fox));
    const late = await sitDown("Late", await chromium(), await hosting.says(/http:\S+#follow=\S+/));
    await phone.shows(1200);
    await record.fault("pause", phone.seat, 1200, async () => {
      const other = await phone.browser.newPage();
      await until("the tab is hidden", () => phone.page.evaluate(() => document.hidden));
      await sleep(3000);
      await other.close();
      await phone.page.bringToFront();
    });
    await desk.shows(1740);
    await record.fault("kill", 0, 1740, async () => {
      hosting.child.kill("SIGKILL");
      await hosting.exited;
      await native("host", ["join", ticket]).says(/You have seat 0[^]*You have seat 0/);
    });
    await desk.shows(2280);
    process.kill(Number(sh("pgrep --oldest -f '[s]erve --until-idle'")), "SIGKILL");
    await Promise.all([desk, phone, fox].map((tab) => tab.shoot("race")));

    for (const tab of [desk, phone, fox]) await record.takeTab(tab);
    await phone.shoot("result");
    await until("the native seats have ended", () => record.takeNatives() === 5);
    record.check();
    await late.endsWith(fs.readFileSync(`${record.folder}/seat-7.result.json`, "utf8"));
    const witness = 7;
    for (const seat of [desk.seat, fox.seat, phone.seat, 0]) assert(record.readmissions(seat, witness) > 0, `seat ${seat} never came back`);
    for (const tab of [desk, phone]) assert(presses(record, tab.seat, witness) > 0, `no press of ${tab.name} counted`);
  },

  /** Eight browsers and no native seat. The host's tab is closed, and another player leaves. */
  async browsers_only() {
    const record = new Record(30);
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const small = { width: 400, height: 300 };
    const open = async (_, index) => Tab.open(`Tab${index}`, await (index < 6 ? chromium() : firefox()), small);
    const tabs = await Promise.all(Array.from({ length: 8 }, open));
    const [first, leaver, ...rest] = tabs;
    await first.enter(`${page}/#seconds=30&delay=6&trace&bot`);
    await first.reaches("lobby");
    const link = await first.page.$eval("#link", (it) => it.value);
    await Promise.all(tabs.slice(1).map((tab) => tab.enter(`${link}&trace&bot`)));
    await Promise.all(tabs.map((tab) => tab.shows(180)));

    await record.fault("kill", first.seat, 180, async () => record.write("seat-0.jsonl", await first.close()), true);
    await rest[0].shows(1020);
    await record.fault("quit", leaver.seat, 1020, () => leaver.page.click("#leave").then(() => leaver.page.click("#forfeit")), true);
    await record.takeTab(leaver, false);
    for (const tab of rest) await record.takeTab(tab);
    record.check([first.seat, leaver.seat]);
  },

  /** Browsers and native peers behind home routers. The cones find each other by STUN, and the rest need TURN. */
  async through_nat() {
    const record = new Record(10, 5);
    const flags = `-n --listening-ip ${HERE} --relay-ip ${HERE} --no-cli --no-tls --no-dtls --lt-cred-mech --user ann:secret --realm test`;
    await program("turn", ["turnserver", ...flags.split(" "), "--log-file", "stdout", "--pidfile", `${out}/turn.pid`, "--db", `${out}/turn.db`]).says(/Total General servers/);
    const page = await program("serve", [skidline, "serve", `--ice=stun:${HERE}:3478`, `--ice=turn:ann:secret@${HERE}:3478`]).says(/http:\S+/);
    const open = async (kind, index) => Tab.open(kind, await chromium(home(index + 1, kind)), { width: 400, height: 300 });
    const tabs = await Promise.all(["cone", "symmetric"].map(open));
    await tabs[0].enter(`${page}/#seconds=10&players=5&delay=6&trace&bot`);
    await tabs[0].reaches("lobby");
    const link = await tabs[0].page.$eval("#link", (it) => it.value);
    await tabs[1].enter(`${link}&trace&bot`);
    const natives = ["cone", "symmetric", "symmetric"].map((kind, index) => native(`${kind}${index}`, ["join", link], home(index + 3, kind)));
    await Promise.all(tabs.map((tab) => tab.shows(1)));
    // A race can do without a link, by passing its datagrams on through another seat.
    for (const player of natives) await player.says(/Racing: 4 links by WebRTC/);
    for (const tab of tabs) await record.takeTab(tab);
    await until("the native seats have ended", () => record.takeNatives() === 3);
    record.check();
  },

  /** The TURN server restarts. Four native seats reach the other four only through it, so the race waits for them. */
  async turn_restarts() {
    const flags = `-n --listening-ip ${HERE} --relay-ip ${HERE} --no-cli --no-tls --no-dtls --lt-cred-mech --user ann:secret --realm test -m 1`;
    const turn = () => program("turn", ["turnserver", ...flags.split(" "), "--log-file", "stdout", "--pidfile", `${out}/turn.pid`, "--db", `${out}/turn.db`]);
    const first = turn();
    await first.says(/Total General servers/);
    const page = await program("serve", [skidline, "serve", `--ice=turn:ann:secret@${HERE}:3478`]).says(/http:\S+/);
    const [ours, theirs] = [home(1, "symmetric"), home(2, "symmetric")];
    const hosting = host(5, 20, ["--server", page], ours);
    const link = await hosting.says(LINK);
    const guests = [1, 2, 3, 4].map((number) => native(`guest${number}`, ["join", link], theirs));
    await Promise.all(guests.map((it) => it.says(/Racing: 7 links/)));
    first.child.kill("SIGKILL");
    await first.exited;
    turn();
    assert.equal(await hosting.says(/Result verified|No result/), "Result verified");
  },

  hidden_address: hiddenAddress,
  hidden_swap: hiddenSwap,

  async watching() {
    await replays(await spectators());
  },

  /** With the server dead no link can be dialled again, so those that there are must outlast a cut. */
  async cut_off() {
    const record = new Record(42, 5);
    const server = program("serve", [skidline, "serve"]);
    const page = await server.says(/http:\S+/);
    const small = { width: 400, height: 300 };
    const [fox, tab] = await Promise.all([firefox().then((it) => Tab.open("Fox", it, small)), chromium(machine(1)).then((it) => Tab.open("Desk", it, small))]);
    await fox.enter(`${page}/#seconds=42&players=5&delay=6&trace&bot`);
    await fox.reaches("lobby");
    const link = await fox.page.$eval("#link", (it) => it.value);
    await tab.enter(`${link}&trace&bot`);
    const natives = [2, 3, 4].map((number) => native(`Native${number}`, ["join", link], machine(number)));
    await Promise.all([fox.shows(60), tab.shows(60), ...natives.map((it) => it.says(/4 links by WebRTC/))]);
    server.child.kill("SIGKILL");

    const seat = Number((await natives[0].says(/You have seat \d/)).at(-1));
    for (const [victim, port, frame] of [[tab.seat, "pc1", 180], [seat, "pc2", 1200]]) {
      await fox.shows(frame);
      await record.fault("cut", victim, frame, async () => {
        sh(`ip link set ${port} nomaster`);
        await sleep(7500);
        sh(`ip link set ${port} master core`);
      });
    }
    for (const it of [fox, tab]) await record.takeTab(it);
    await until("the native seats have ended", () => record.takeNatives() === 3);
    record.check();
    // In frames of the race. SCTP by itself would wait out a timeout of 8 s, and keep a seat out for 880.
    for (const [at, victim] of [tab.seat, seat].entries()) {
      const mended = record.faults[2 * at + 1].t;
      const rulings = record.trace(fox.seat).filter((it) => it.ev === "ruling" && it.seat === victim);
      const [gone, back] = [rulings.findLast((it) => it.t < mended), rulings.find((it) => it.t > mended)];
      assert.deepEqual([gone.kind, back.kind], ["suspend", "readmit"]);
      assert(back.frame - gone.frame < 450 + 300, `seat ${victim} was out from ${gone.frame} to ${back.frame}`);
    }
  },

  /** A closed tab's seat is taken up by the next to open the link. A result outlasts a reload, and the host and guest race again. */
  async again() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const browser = await chromium();
    const [hosting, first] = await Promise.all([chromium().then((it) => Tab.open("Host", it)), Tab.open("Guest", browser)]);
    await hosting.enter(`${page}/#seconds=12`);
    await hosting.reaches("lobby");
    const link = await hosting.page.$eval("#link", (it) => it.value);
    await first.enter(link);
    const natives = ["Ann", "Bob"].map((name) => native(name, ["join", link, "--races", 2]));
    await hosting.page.waitForSelector("#names li:nth-child(4)");
    await hosting.page.click("#start");
    await first.shows(60);
    await first.page.close();
    const guest = await Tab.open("Guest", browser);
    await guest.page.goto(link);
    await guest.shows(120);
    assert.equal(guest.seat, first.seat);

    for (const heat of [1, 2]) {
      const statements = [];
      for (const tab of [guest, hosting]) {
        await tab.reaches("over");
        await tab.page.waitForSelector("#again:enabled", { timeout: 60_000 });
        await tab.page.reload();
        await tab.reaches("over");
        statements.push(JSON.parse(await tab.save("result")).statement);
      }
      const { race, removed } = JSON.parse(statements[0]);
      assert.deepEqual([statements[1], race.split(".")[0].slice(-2), removed], [statements[0], `-${heat}`, []]);
      if (heat === 2) break;
      for (const tab of [guest, hosting]) await tab.page.click("#again");
      await Promise.all([guest.shows(1), hosting.shows(1)]);
    }
    assert.deepEqual(await Promise.all(natives.map((it) => it.exited)), [0, 0]);
  },
  league_links: leagueLinks,

  /** A second tab takes no seat that is in use, but does take that of a tab that has crashed. With no next race, the result is still there. */
  async crashed_tab() {
    const [hosting, browser, small] = [host(2, 25), await chromium(), { width: 400, height: 300 }];
    const link = `${await hosting.says(LINK)}&name=Tab&bot`;
    const open = async (name) => {
      const tab = await Tab.open(name, browser, small);
      await tab.page.goto(link);
      return tab;
    };
    const first = await open("First");
    await first.shows(60);
    const second = await open("Second");
    await second.reaches("problem");
    assert.match((await second.state()).problem, /started without you/);
    await second.page.close();
    await first.page.bringToFront();
    await first.shows(600);

    const crashed = new Promise((resolve) => first.page.once("error", resolve));
    sh("kill -KILL $(pgrep -f -- '--type=[r]enderer')");
    await crashed;
    const tab = await open("Third");
    await tab.reaches("over");
    const result = await tab.save("result");
    assert.deepEqual(JSON.parse(JSON.parse(result).statement).removed, []);

    await hosting.exited;
    await tab.page.waitForSelector("#again:enabled", { timeout: 60_000 });
    await tab.page.click("#again");
    await until("it is told", () => tab.page.$eval("#text", (it) => /Result verified.*no next race/.test(it.textContent)));
    await tab.page.reload();
    await tab.reaches("over");
    assert.equal(await tab.save("result"), result);
  },

  /** The copy of a racing tab takes no seat. A tab that is restored with the session storage of its lobby takes its own. */
  async restored_tab() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const tab = await Tab.open("Host", await chromium(), { width: 400, height: 300 });
    await tab.page.goto(`${page}/#players=2&seconds=300&name=Host`);
    await tab.reaches("lobby");
    const [url, storage] = [await tab.page.evaluate(() => location.href), () => tab.page.evaluate(() => Object.entries(sessionStorage))];
    async function open(it, entries) {
      await it.page.goto(`${page}/locker.js`);
      await it.page.evaluate((all) => all.forEach((entry) => sessionStorage.setItem(...entry)), entries);
      await it.page.goto(url);
      return until("it has found its place", async () => (await it.state()).phase?.match(/lobby|racing|problem/)?.[0]);
    }
    const inTheLobby = await storage();
    native("Guest", ["join", await tab.page.$eval("#link", (it) => it.value)]);
    await tab.shows(60);
    const copy = await Tab.open("Copy", tab.browser, { width: 400, height: 300 });
    assert.notEqual(await open(copy, await storage()), "racing");
    await copy.page.close();
    await tab.page.bringToFront();
    assert.equal(await open(tab, inTheLobby), "racing");
  },

  /** The copy of a tab that does not answer is another player. A secure context, as localhost is, has other locks for that than plain http. */
  async frozen_tab() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const browser = await chromium();
    async function takesTheSeat(origin, isACopy = true) {
      const tab = await Tab.open("Host", browser, { width: 400, height: 300 });
      await tab.page.goto(`${origin}/#name=Host`);
      await tab.reaches("lobby");
      const [url, storage] = await tab.page.evaluate(() => [location.href, Object.entries(sessionStorage)]);
      const seedOf = (it) => it.page.evaluate(() => JSON.parse(Object.values(sessionStorage).find((value) => value.includes("seed"))).seed);
      const seed = await seedOf(tab);
      await tab.page.reload();
      await tab.reaches("lobby");
      assert.equal(await seedOf(tab), seed, "a reload was taken for a copy");
      const copy = await Tab.open("Copy", browser, { width: 400, height: 300 });
      await copy.page.goto(`${origin}/locker.js`);
      await copy.page.evaluate((all) => all.forEach((entry) => sessionStorage.setItem(...entry)), isACopy ? storage : []);
      const debug = await tab.page.createCDPSession();
      await debug.send("Debugger.enable");
      await Promise.all([new Promise((resolve) => debug.once("Debugger.paused", resolve)), debug.send("Debugger.pause")]);
      await copy.page.goto(url);
      await copy.reaches("lobby");
      return (await seedOf(copy)) === seed;
    }
    assert(!(await takesTheSeat(page.replace(HERE, "localhost"))), "the copy has taken the seat");
    assert(!(await takesTheSeat(page.replace(HERE, "localhost"), false)), "a new tab has taken the seat");
    assert(!(await takesTheSeat(page)), "the copy has taken the seat over plain http");
    assert(!(await takesTheSeat(page, false)), "a new tab has taken the seat over plain http");
  },

  /** A tab that freezes just as it renews its locker must not keep the database from the next. */
  async frozen_renewal() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const browser = await chromium();
    const tabs = [];
    for (const name of ["Frozen", "Next"]) {
      tabs.push((await Tab.open(name, browser, { width: 400, height: 300 })).page);
      await tabs.at(-1).goto(`${page.replace(HERE, "localhost")}/locker.js`);
    }
    const [frozen, next] = tabs;
    await frozen.evaluate(async () => (globalThis.lockers = await import("/locker.js")).findLocker("code"));
    const debug = await frozen.createCDPSession();
    await debug.send("Debugger.enable");
    const paused = new Promise((resolve) => debug.once("Debugger.paused", resolve));
    frozen
      .evaluate(async () => {
        lockers.leaveLocker("code", '{"seed":"a"}', "lobby");
        // By then it has asked the database, and has had no answer.
        for (let turn = 0; turn < 5; turn++) await 0;
        debugger;
      })
      .catch(() => {});
    await paused;
    const began = Date.now();
    await next.evaluate(async () => (await import("/locker.js")).findLocker("code"));
    assert(Date.now() - began < 45_000, "it waited until Chromium gave up on the frozen tab, which takes a minute");
  },

  /** Chromium runs the timers of a tab that has been hidden for a minute only once a minute. Here they never run. */
  async hidden_host() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const tab = await Tab.open("Host", await chromium(), { width: 400, height: 300 });
    await tab.page.evaluateOnNewDocument(() => (window.setInterval = () => 0));
    await tab.page.goto(`${page}/#name=Host`);
    await tab.reaches("lobby");
    const guest = native("Guest", ["join", await tab.page.$eval("#link", (it) => it.value)]);
    assert.equal(await guest.says(/In the lobby|can't be reached/), "In the lobby");
  },

  /** A host whose timers have stopped, as in `hidden_host`, dials again when its socket goes dead without a word. */
  async hidden_move() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const tab = await Tab.open("Host", await chromium(), { width: 400, height: 300 });
    await tab.page.evaluateOnNewDocument(() => {
      window.setInterval = () => 0;
      window.WebSocket = class extends WebSocket {
        constructor(url) {
          super(url);
          window.hasDialledAgain = window.isDead;
          let heard = 0;
          // The first is the challenge, and the second shows that it is in the room.
          this.addEventListener("message", () => {
            if (++heard === 2) [window.isDead, window.setTimeout, this.send] = [true, () => 0, () => {}];
          });
        }
      };
    });
    await tab.page.goto(`${page}/#name=Host`);
    await until("it has dialled again", () => tab.page.evaluate(() => window.hasDialledAgain));
  },

  /** Firefox waits longer after each WebSocket that fails, so it must make few while the server is down. Here a stub says that it is. */
  async long_outage() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const browser = await firefox();
    async function goesOnDialling(requests) {
      const tab = await Tab.open("Fox", browser, { width: 400, height: 300 });
      await tab.page.evaluateOnNewDocument((requests) => {
        const [Socket, request] = [WebSocket, fetch];
        const seen = (window.seen = { dials: 0, asks: 0, pending: 0 });
        window.fetch = async (url, options) => {
          if (!String(url).includes("/meet/")) return request(url, options);
          if (seen.isDown) seen.asks++;
          if (requests === "forbidden" || (seen.isDown && requests === "refused")) throw new TypeError("failed");
          if (seen.isDown) return new Response(null, { status: 502 });
          seen.pending++;
          return request(url, options).finally(() => seen.pending--);
        };
        window.WebSocket = function (url) {
          if (!seen.isDown) return (window.socket = Object.assign(new Socket(url), { onmessage: () => (seen.hasHeard = true) }));
          const failing = Object.assign(new EventTarget(), { send() {}, close() {} });
          seen.dials++;
          setTimeout(() => failing.dispatchEvent(new Event("close")));
          return failing;
        };
      }, requests);
      await tab.page.goto(`${page}/#name=Fox`);
      await tab.reaches("lobby");
      await until("it has been answered", () => tab.page.evaluate(() => seen.hasHeard && !seen.pending));
      await tab.page.evaluate(() => ((seen.isDown = true), socket.close()));
      await until("it has tried for long", () => tab.page.evaluate(() => seen.dials >= 9 || seen.asks >= seen.dials + 3));
      const goesOn = await tab.page.evaluate(() => ((seen.isDown = false), seen.asks < seen.dials + 3));
      await until("it is back", () => tab.page.evaluate(() => socket.readyState === 1));
      await tab.page.close();
      return goesOn;
    }
    assert(!(await goesOnDialling("refused")), "it went on dialling a server that is down");
    assert(await goesOnDialling("forbidden"), "a page that may make no request has stopped dialling");
    assert(!(await goesOnDialling("answered")), "it went on dialling a front whose server is down");
  },

  /** A tab that comes back when its race is over goes to the host's next one. */
  async late_tab() {
    const hosting = host(2, 15, ["--races=2"]);
    const link = `${await hosting.says(LINK)}&name=Tab&bot`;
    const tab = await Tab.open("Tab", await chromium(), { width: 400, height: 300 });
    await tab.page.goto(link);
    await tab.reaches("racing");
    await tab.page.goto("about:blank");
    await hosting.says(/Result verified[^]*In the lobby/);
    await until("the bots have ended", () => !sh("pgrep -f -- '--[b]ot' || true"));
    await tab.page.goto(link);
    await until("it is in the next race", () => tab.page.evaluate(() => Object.values(sessionStorage).some((it) => JSON.parse(it).card?.heat === 2)));
  },

  /** A tab, and then its native rival, move to another address. A duel goes on only with both. */
  async roaming() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const tab = await Tab.open("Tab", await chromium(machine(2)), { width: 400, height: 300 });
    await tab.enter(`${page}/#players=2&seconds=300&bot`);
    await tab.reaches("lobby");
    native("Native", ["join", await tab.page.$eval("#link", (it) => it.value)], machine(3));
    await tab.shows(60);
    for (const n of [2, 3]) {
      sh(`ip -n pc${n} address del 198.51.100.1${n}/24 dev eth; ip -n pc${n} address add 198.51.100.2${n}/24 dev eth
          ip -n pc${n} route add default via 198.51.100.254`);
      await tab.shows(Number((await tab.state()).frame) + 240);
    }
  },

  /** The whole browser is killed as the race begins, and is started again. However long that takes, the link leads to its seat. */
  async crashed_browser() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const open = async () => Tab.open("Host", await chromium(null, [`--user-data-dir=${out}/tmp/profile`]), { width: 400, height: 300 });
    const first = await open();
    await first.enter(`${page}/#players=2`);
    await first.reaches("lobby");
    const link = await first.page.$eval("#link", (it) => it.value);
    native("Guest", ["join", link]);
    await first.shows(1);
    const killed = new Promise((resolve) => first.browser.process().once("exit", resolve));
    first.page.on("error", () => {});
    process.kill(-first.browser.process().pid, "SIGKILL");
    await killed;
    // Nothing here reaps its processes, so it would take them for another browser with this profile.
    sh(`rm -f ${out}/tmp/profile/Singleton*`);
    const again = await open();
    await again.page.goto(link);
    await until("it has a seat", async () => (await again.state()).seat === "0", 60);
  },

  /** A browser whose disk is slow is killed as soon as a rival has the card: as a host, and then as a guest. */
  async slow_disk() {
    const open = async () => Tab.open("Slow", await chromium(null, [`--user-data-dir=${out}/tmp/profile`]), { width: 400, height: 300 });
    async function crash(tab, url, rival) {
      await tab.page.evaluateOnNewDocument(() => {
        // Each write takes 2 s. The page's patience is by the date, and must not run out on a busy machine.
        const [put, date] = [IDBObjectStore.prototype.put, Date.now()];
        Date.now = () => date;
        // Only more requests can keep a write waiting, and a transaction that has been told to commit takes none.
        IDBTransaction.prototype.commit = () => {};
        IDBObjectStore.prototype.put = function (...given) {
          const end = performance.now() + 2000;
          const holdOpen = () => performance.now() < end && (this.count().onsuccess = holdOpen);
          return (holdOpen(), put.apply(this, given));
        };
      });
      await tab.page.goto("about:blank");
      await tab.page.goto(url);
      await tab.reaches("lobby");
      const link = await tab.page.$eval("#link", (it) => it.value);
      await rival(link).says(/You have seat/);
      const killed = new Promise((resolve) => tab.browser.process().once("exit", resolve));
      tab.page.on("error", () => {});
      process.kill(-tab.browser.process().pid, "SIGKILL");
      await killed;
      sh(`rm -f ${out}/tmp/profile/Singleton*`);
      const again = await open();
      await again.page.goto(link);
      await until("it has a seat", async () => (await again.state()).seat, 60);
      return again;
    }
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const tab = await crash(await open(), `${page}/#players=2&name=Slow`, (link) => native("Guest", ["join", link]));
    assert.equal((await tab.state()).seat, "0");
    const hosting = host(2, 200, ["--listen=198.51.100.1:0"]);
    assert.equal((await (await crash(tab, `${await hosting.says(LINK)}&name=Slow`, () => hosting)).state()).seat, "1");
  },

  /** A tab that is reloaded after the finish has the result for a rival who has lost it. */
  async straggler() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const tab = await Tab.open("Holder", await chromium(), { width: 400, height: 300 });
    await tab.enter(`${page}/#players=2&seconds=3&bot`);
    await tab.reaches("lobby");
    const join = ["join", await tab.page.$eval("#link", (it) => it.value)];
    await native("Guest", join).exited;
    await tab.page.waitForSelector("#again:enabled", { timeout: 60_000 });
    sh(`cd ${out}; rm Guest.log Guest/*/*/heat-1/{over,result.json}`);
    const guest = native("Guest", join);
    await guest.says(/You have seat/);
    await tab.page.reload();
    await guest.says(/Result verified/);
  },

  /** One of two crashes for good. The other is told why it waits, and on leaving has the signed record of it. */
  async abandoned() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const stayer = await Tab.open("Stayer", await chromium(), { width: 400, height: 300 });
    await stayer.enter(`${page}/#players=2`);
    await stayer.reaches("lobby");
    const quitter = native("Quitter", ["join", await stayer.page.$eval("#link", (it) => it.value)]);
    await stayer.shows(200);
    quitter.child.kill("SIGKILL");
    await until("it is told", () => stayer.page.$eval("#text", (it) => it.textContent.startsWith("Waiting for Quitter: ")));
    await until("it may choose", () => stayer.page.$eval("#overdue", (it) => !it.hidden));
    await stayer.page.screenshot({ path: `${out}/overdue.png` });
    await stayer.page.click("#unranked");
    await stayer.shows(300);
    await until("it is over", async () => (await stayer.state()).phase === "over", 130);
    await until("it is no result", () => stayer.page.$eval("#text", (it) => it.textContent === "Unranked: this is no result"));
    for (const what of ["abandonment", "roster"]) fs.writeFileSync(`${out}/${what}.json`, await stayer.save(what));
    console.log(sh(`${skidline} verify --abandonment ${out}/abandonment.json --roster ${out}/roster.json`));
    const reason = await stayer.text("#text");
    await stayer.page.reload();
    await stayer.reaches("over");
    assert.equal(await stayer.text("#text"), reason);
  },

  /** A tab that draws ten frames a second signs each tap, even two in one frame. */
  async slow_taps() {
    const page = await program("serve", [skidline, "serve"]).says(/http:\S+/);
    const tab = await Tab.open("Slow", await chromium(), { width: 400, height: 300 });
    await tab.enter(`${page}/#players=2&seconds=300&trace`);
    native("Rival", ["join", await tab.link()]);
    await tab.shows(30);
    await tab.page.evaluate(async () => {
      const request = requestAnimationFrame;
      window.requestAnimationFrame = (frame) => setTimeout(() => request(frame), 90);
      for (let pair = 0; pair < 4; pair++) {
        for (const name of ["keydown", "keyup", "keydown", "keyup"]) dispatchEvent(new KeyboardEvent(name, { code: "Space" }));
        for (const end = Number(document.body.dataset.frame) + 30; document.body.dataset.frame < end; ) await new Promise(request);
      }
    });
    const inputs = (await tab.close()).trim().split("\n").map((it) => JSON.parse(it)).filter((it) => it.ev === "input");
    assert.equal(inputs.filter((it, at) => it.value === 1 && inputs[at - 1]?.value !== 1).length, 8);
  },

  /** Whatever is missing is named. */
  async lacking() {
    const link = await host(8, 10).says(LINK);
    const says = async (browser, url, words) => {
      const tab = await Tab.open("lacking", browser);
      await tab.page.goto(url);
      await tab.reaches("problem");
      assert.match((await tab.state()).problem, words);
    };
    await says(await firefox({ "media.peerconnection.enabled": false }), link, /lacks WebRTC data channels,/);
    await says(await chromium(null, ["--js-flags=--jitless", "--disable-features=WebAssemblyInterpreter"]), link, /lacks WebAssembly,/);
    await says(await chromium(), link.slice(0, -4), /not a whole link/);

    fs.mkdirSync(`${out}/tmp/bin`);
    fs.copyFileSync(`${skidline}-online`, `${out}/tmp/bin/skidline-online`);
    const alone = program("pageless", [`${out}/tmp/bin/skidline-online`, "host", "--no-relay", "--headless", "--players=1", "--seconds=3", `--data=${out}/pageless`]);
    await alone.says(/no link, because the page for browsers is not built: `cargo page`/);
    await alone.says(/Result verified/);
    fs.rmSync(`${out}/tmp/bin`, { recursive: true });
  },

  sleepers: () => sleepers(0),
  /** The clocks are also set back while they sleep, so that the date shows no time to have passed. */
  sleepers_set_back: () => sleepers(-3_600_000),
  set_clocks: setClocks,
  tabs_alone: tabsAlone,
  gap_stays: gapStays,
  thumb,
  rivals_gone: rivalsGone,
  late_proof: lateProof,
  stuck_database: stuckDatabase,
  stuck_rejoin: stuckRejoin,
  ice_servers: iceServers,
  ways_on: waysOn,
  wrong_file: wrongFile,
  lobby,
  upright,
  ...links,
  ...ends,
  missed_result: missedResult,
  hidden_finish: hiddenFinish,
  last_screen: lastScreen,
  native_fills_gap: nativeFillsGap,
  native_guests: nativeGuests,
  seen_again: seenAgain,
  next_evening: nextEvening,
  old_tabs: oldTabs,
  second_lobby: secondLobby,
  party,
  regulars,
  company,
  fitted,
  twelve,
  couch,
  league,
  league_choice: leagueChoice,
  league_proof: leagueProof,
  league_record: leagueRecord,
  league_missed_result: leagueMissedResult,
  league_stuck_database: leagueStuckDatabase,

  figures: () => figures(["ticket", "link", "link", "chromium", "chromium", "unpainted", "firefox"]),
  /** The same network with no browser: by WebRTC alone, and by iroh alone. */
  figures_of_links: () => figures(Array(7).fill("link")),
  figures_of_a_tab: () => figures([...Array(6).fill("link"), "unpainted"]),
  figures_of_tickets: () => figures(Array(7).fill("ticket")),
};

// Node's own report would bury the message under a dump of the error's fields.
process.on("uncaughtException", (error) => {
  console.log(`failed after ${Math.round(process.uptime())} s: ${error.stack ?? error}`);
  process.exit(1);
});

network();
await tests[process.argv[2]]();
assert.equal(sh(`grep -s -A1 panicked ${out}/*.log || true`), "", "a program panicked");
console.log("passed");
process.exit();
