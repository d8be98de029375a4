// node tabs.mjs SEED FOLDER: two tabs and three native seats, with guests and bots, through two blows. It runs as a test of .ci/browsers does.

import assert from "node:assert/strict";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { Record } from "../../../.ci/browser/record.mjs";
import { SMALL, Tab, chromium, firefox, machine, native, network, out, serve, sh, skidline, until } from "../../../.ci/browser/world.mjs";

const seed = Number(process.argv[2]);
let dice = seed;
const draw = (count) => ((dice = (Math.imul(dice, 1103515245) + 12345) >>> 0) >>> 12) % count;

network();
const record = new Record(36, 5);
const [first, second] = await Promise.all([
  chromium(machine(1)).then((it) => Tab.open("First", it, SMALL)),
  (seed % 3 ? chromium() : firefox()).then((it) => Tab.open("Second", it, SMALL)),
]);
const [hosting, guest] = draw(2) ? [first, second] : [second, first];
const guests = [0, 1, 2, 3, 4].map(() => draw(2));
await hosting.enter(`${await serve()}/#seconds=36&players=5&grid=12&delay=6&trace&bot&guests=${guests[0]}`);
const link = await hosting.link();
await guest.enter(`${link}&trace&bot&guests=${guests[1]}`);
const joining = (number) => native(`Native${number}`, ["join", link, ...(guests[number] ? ["--guests=1"] : [])]);
const natives = [2, 3, 4].map(joining);
await Promise.all([first.shows(60), second.shows(60)]);
const seats = [hosting.seat, guest.seat];
for (const it of natives) seats.push(Number((await it.says(/You have seat \d/)).at(-1)));

const gone = [];
const blows = {
  reload: (frame, ms) => record.fault("kill", first.seat, frame, () => first.away(() => sleep(ms / 2)).then(() => first.reaches("racing"))),
  hide: (frame, ms) =>
    record.fault("pause", first.seat, frame, async () => {
      const other = await first.browser.newPage();
      await until("the tab is hidden", () => first.page.evaluate(() => document.hidden));
      await sleep(ms);
      await other.close();
      await first.page.bringToFront();
    }),
  cut: (frame, ms) =>
    record.fault("cut", first.seat, frame, async () => {
      sh("ip link set pc1 nomaster");
      await sleep(ms);
      sh("ip link set pc1 master core");
    }),
  freeze: (frame, ms) =>
    record.fault("pause", first.seat, frame, async () => {
      sh("kill -STOP $(ip netns pids pc1) || true");
      await sleep(ms);
      sh("kill -CONT $(ip netns pids pc1) || true");
    }),
  crash: (frame, ms) =>
    record.fault("kill", seats[2], frame, async () => {
      natives[0].child.kill("SIGKILL");
      await natives[0].exited;
      await sleep(ms);
      natives[0] = joining(2);
    }),
  close(frame) {
    gone.push(first.seat);
    return record.fault("kill", first.seat, frame, async () => record.write(`seat-${first.seat}.jsonl`, await first.close()), true);
  },
  leave(frame) {
    gone.push(first.seat);
    return record.fault("quit", first.seat, frame, () => first.leave(), true);
  },
};
const names = Object.keys(blows);
const drawn = [names[seed % 5], names[seed % 7]];
console.log(seed, drawn.join(" "));
for (const [at, name] of drawn.entries()) {
  const frame = 180 + 900 * at + draw(240);
  await second.shows(frame);
  await blows[name](frame, 300 + draw(6000));
}

if (drawn[1] !== "close") await record.takeTab(first, !gone.length);
await record.takeTab(second);
await until("the native seats have ended", () => record.takeNatives() === 3);

// Apart from `skidline check`.
const [hashes, statement] = [new Map(), JSON.parse(JSON.parse(await second.save("result")).statement)];
for (const seat of seats) {
  for (const line of fs.readFileSync(`${record.folder}/seat-${seat}.jsonl`, "utf8").split("\n").filter((it) => it.endsWith("}"))) {
    const it = JSON.parse(line);
    assert(it.ev !== "show" || it.rollback <= 2, line);
    if (!["settle", "checkpoint", "load"].includes(it.ev) || it.frame < 0) continue;
    assert.equal(it.hash, hashes.get(it.frame) ?? it.hash, `seat ${seat} has another frame ${it.frame}`);
    hashes.set(it.frame, it.hash);
  }
}
assert.equal(hashes.get(statement.frame), statement.hash);
const people = seats.flatMap((seat, at) => (guests[at] ? [seat, seat + 20] : [seat]));
const bots = Array.from({ length: 12 - people.length }, (_, it) => 100 + it);
assert.deepEqual(statement.order.toSorted(), [...people, ...bots].toSorted());
const last = people.filter((it) => gone.includes(it % 20));
assert.deepEqual(statement.order.slice(12 - last.length).toSorted(), last.toSorted());
for (const tab of gone.length ? [second] : [first, second]) {
  await tab.page.waitForSelector("#save-replay:enabled", { timeout: 60_000 });
  fs.writeFileSync(`${out}/${tab.name}.skid`, await tab.save("replay"));
  sh(`${skidline} replay ${out}/${tab.name}.skid`);
}
record.check(gone);
console.log(seed, "held");
process.exit();
