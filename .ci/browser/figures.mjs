// What a browser's seat costs and feels beside a native one, on one bad network. It is for reading, and gates nothing but the promises.

import fs from "node:fs";

import { Record } from "./record.mjs";
import { Tab, chromium, firefox, line, machine, native, sh, until } from "./world.mjs";

const FRAME_US = 1e6 / 60;
const SECONDS = 60;
/** Between any two seats, one way. Each seat's own line has half of each. */
const [DELAY_MS, JITTER_MS, LOSS] = (process.env.NETWORK ?? "30 20 0.02").split(" ").map(Number);

const median = (values) => values.sort((a, b) => a - b)[values.length >> 1];

/** As docs/formats.md defines them. */
function feel(trace) {
  const shows = trace.filter((it) => it.ev === "show");
  const gaps = shows.slice(1).map((it, at) => it.t - shows[at].t);
  const missed = gaps.reduce((sum, gap) => sum + Math.max(0, Math.round(gap / FRAME_US) - 1), 0);
  const lag = ({ t, frame }) => (shows.find((it) => it.frame >= frame)?.t - t) / FRAME_US;
  return {
    "stall %": (100 * missed * FRAME_US) / (shows.at(-1).t - shows[0].t),
    "freeze ms": Math.max(...gaps) / 1000,
    lag: median(trace.filter((it) => it.ev === "input").map(lag).filter(Number.isFinite)),
  };
}

/** Seconds of CPU so far of a process and all below it, bots and servers aside. */
function cpu(root) {
  const rows = sh("ps -e -o pid=,ppid=,args=").split("\n").map((it) => it.trim().split(/ +/));
  const family = (pid) => [pid, ...rows.filter(([, parent, , word]) => parent === pid && !/join|serve/.test(word)).flatMap(([it]) => family(it))];
  const seconds = (path) => {
    const fields = fs.existsSync(path) ? fs.readFileSync(path, "utf8").split(") ").at(-1).split(" ") : [];
    return (Number(fields[11] ?? 0) + Number(fields[12] ?? 0)) / 100;
  };
  return family(String(root)).reduce((sum, pid) => sum + seconds(`/proc/${pid}/stat`), 0);
}

/** Bytes that a machine has sent, with their IP headers. */
function sent(bridge) {
  const { tx } = JSON.parse(sh(`ip -j -s link show ${bridge}a`))[0].stats64;
  return tx.bytes - 14 * tx.packets;
}

/** `kinds` has one of `ticket`, `link`, `chromium`, `unpainted` and `firefox` for each seat after the host's. */
export async function figures(kinds) {
  const record = new Record(SECONDS, 8, `delay_ms = [[${DELAY_MS}]]\njitter_ms = ${JITTER_MS}\nloss = ${LOSS}\nuplink_kbit = 100000`);
  const settings = `--nofifo -d ${DELAY_MS / 2 + JITTER_MS / 4}+${JITTER_MS / 4} -l ${50 * LOSS}`;
  line("core", settings);
  const on = (index) => machine(index, line(`line${index}`, settings));
  const host = native("host", ["host", "--no-relay", "--input-delay=6", "--seconds", SECONDS], on(0));
  const [link, ticket] = [await host.says(/http:\S+#race=\S+/), await host.says(/skid1\S+/)];
  const seats = [{ kind: "ticket", player: host, pid: host.child.pid, bridge: "line0" }];
  for (const [index, kind] of kinds.entries()) {
    const [name, bridge] = [`${kind}${index + 1}`, kind === "firefox" ? "core" : `line${index + 1}`];
    if (kind === "ticket" || kind === "link") {
      const player = native(name, ["join", kind === "link" ? link : ticket], on(index + 1));
      seats.push({ kind, player, pid: player.child.pid, bridge });
      continue;
    }
    const tab = await Tab.open(name, await (kind === "firefox" ? firefox() : chromium(on(index + 1))), { width: 1024, height: 576 });
    // With no GPU here, most of a browser's time goes on filling pixels. A native seat here draws none.
    if (kind === "unpainted") await tab.page.evaluateOnNewDocument(() => ["fill", "fillRect", "fillText"].forEach((it) => (CanvasRenderingContext2D.prototype[it] = () => {})));
    await tab.enter(`${link}&trace&bot`);
    seats.push({ kind, tab, pid: tab.browser.process().pid, bridge });
  }
  for (const seat of seats) {
    await seat.tab?.shows(1);
    await seat.player?.says(/Racing/);
    seat.seat = seat.tab?.seat ?? Number((await seat.player.says(/You have seat \d/)).at(-1));
  }
  const read = () => seats.map((it) => ({ at: Date.now() / 1000, cpu: cpu(it.pid), sent: sent(it.bridge) }));
  const before = read();
  await new Promise((resolve) => setTimeout(resolve, 800 * SECONDS));
  const after = read();
  for (const { tab } of seats) if (tab) await record.takeTab(tab);
  await until("the native seats have ended", () => record.takeNatives() === seats.filter((it) => it.player).length);

  const rows = seats.map(({ kind, seat }, at) => {
    const rate = (what) => (after[at][what] - before[at][what]) / (after[at].at - before[at].at);
    const settled = record.trace(0).filter((it) => it.ev === "settle");
    const out = (100 * settled.filter((it) => it.inputs[seat] === null).length) / settled.length;
    const row = { ...feel(record.trace(seat)), "out %": out, "CPU %": 100 * rate("cpu"), "kbit/s": (8 * rate("sent")) / 1000 };
    return { kind, ...Object.fromEntries(Object.entries(row).map(([name, value]) => [name, Number(value.toFixed(2))])) };
  });
  console.table(rows);
  record.check();
}
