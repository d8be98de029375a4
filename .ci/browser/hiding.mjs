// A tab that keeps its address from its rivals.

import assert from "node:assert/strict";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { SMALL, Tab, chromium, machine, native, out, relay, serve, sh } from "./world.mjs";

/** It races through two relays, which die in turn, and is told of a third that refuses it. No rival exchanges a packet with it. */
export async function hiddenAddress() {
  const [own, rivals, ...places] = [1, 2, 3, 4, 5].map((number) => machine(number));
  const start = (at, secret) => relay(`turn${at}`, 3 + at, places[at], secret);
  const relays = [start(0), start(1), start(2, "another")];
  for (const it of relays) await it.says(/Total General servers/);
  fs.writeFileSync(`${out}/secret`, "secret\n");
  const page = await serve(`--turn-secret=${out}/secret`, ...[3, 4, 5].map((it) => `--turn=turn:198.51.100.1${it}:3478`));
  const count = (hook, end) => `chain ${hook} { type filter hook ${hook} priority 0; ip ${end} 198.51.100.11 counter; };`;
  sh(`ip netns exec ${rivals} nft 'table ip seen { ${count("input", "daddr 198.51.100.12 ip saddr")} ${count("output", "daddr")} }'`);

  const host = native("Host", ["host", "--no-relay", "--server", page, "--players", 4, "--seconds", 30], rivals);
  const link = await host.says(/http:\S+#race=\S+/);
  const tab = await Tab.open("Tab", await chromium(own), SMALL);
  // An offer could show its address, though no packet followed.
  await tab.page.evaluateOnNewDocument(() => {
    window.policies = new Set();
    window.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(configuration) {
        super(configuration);
        policies.add(configuration.iceTransportPolicy);
      }
    };
  });
  await tab.enter(`${link}&bot&hide`);
  for (const name of ["Ann", "Bob"]) native(name, ["join", link], rivals);
  for (const at of [0, 1]) {
    await tab.shows(120 + 720 * at);
    relays[at].child.kill("SIGKILL");
    await tab.shows(720 * (at + 1));
    start(at);
  }
  await tab.reaches("over");
  assert.deepEqual(JSON.parse(JSON.parse(await tab.save("result")).statement).removed, []);
  assert.match(await tab.text("#servers"), /can't use turn:198.51.100.15:3478: it refuses the login/);
  assert.deepEqual(await tab.page.evaluate(() => [...policies]), ["relay"]);
  assert.deepEqual(sh(`ip netns exec ${rivals} nft list table ip seen`).match(/packets \d+/g), ["packets 0", "packets 0"]);
}

/** A tab fills a gap in its replay from native rivals. All of them hide, and go on hiding after the race. */
export async function hiddenSwap() {
  const [own, rivals, place] = [1, 2, 3].map((number) => machine(number));
  await relay("turn", 3, place).says(/Total General servers/);
  fs.writeFileSync(`${out}/secret`, "secret\n");
  const page = await serve(`--turn-secret=${out}/secret`, "--turn=turn:198.51.100.13:3478");
  const tab = await Tab.open("Tab", await chromium(own), SMALL);
  await tab.page.evaluateOnNewDocument(() => {
    window.letters = [];
    window.WebSocket = class extends WebSocket {
      constructor(url) {
        super(url);
        // Letters begin with 1. The server's own words may name whom it speaks to.
        const note = (data) => url.includes("-replay-") && new Uint8Array(data)[0] === 1 && letters.push(new TextDecoder().decode(data));
        this.addEventListener("message", ({ data }) => note(data));
        this.send = (data) => (note(data), super.send(data));
      }
    };
  });
  await tab.enter(`${page}/#players=3&seconds=15&bot&hide`);
  const link = await tab.link();
  for (const name of ["Ann", "Bob"]) native(name, ["join", link, "--races=2", "--relay-only", "--trust-relay", page], rivals);
  await tab.shows(240);
  await tab.away(() => sleep(5000));
  await tab.reaches("over");
  await tab.page.waitForSelector("#save-replay:enabled", { timeout: 90_000 });
  const letters = await tab.page.evaluate(() => letters.join());
  assert.deepEqual([...new Set(letters.match(/ typ [a-z]{4}/g))], [" typ rela"]);
  assert.doesNotMatch(letters, /198\.51\.100\.1[12]\b/);
}
