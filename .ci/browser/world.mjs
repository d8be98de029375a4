// Machines, programs and browsers. This process is alone in its namespaces, and all that it starts ends with it.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import fs from "node:fs";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

const puppeteer = createRequire(`${process.env.TOOLS}/`)("puppeteer-core");
export const [out, skidline] = [process.argv[3], process.env.SKIDLINE];
/** This process's own machine. */
export const HERE = "198.51.100.1";
export const PHONE = { width: 390, height: 844, deviceScaleFactor: 2, isMobile: true, hasTouch: true };
export const SMALL = { width: 400, height: 300 };

export const sh = (script) => execFileSync("bash", ["-euc", script], { encoding: "utf8" }).trim();

/** An IPv6 address comes a second or two after its link, and Chromium then drops whatever it is loading. */
const NO_IPV6 = "bash -c 'echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6'";

/** Waits for something that must happen. The limit only turns a hang into a failure. */
export async function until(what, test, seconds = 90) {
  for (const deadline = Date.now() + seconds * 1000; Date.now() < deadline; await sleep(50)) {
    const answer = await test();
    if (answer) return answer;
  }
  assert.fail(`it never came about that ${what}`);
}

/**
 * A bridge with this machine on it. A browser offers no address unless there is a default route. Without a MAC address of
 * its own a bridge changes it as machines are added, and those that knew the old one are cut off.
 */
export function network() {
  assert.equal(process.pid, 1, "run this by .ci/browsers");
  sh(`mkdir -p /run/netns; mount -t tmpfs none /run/netns; mkdir ${out}/tmp; ${NO_IPV6}
      ip link set lo up; ip link add core up address 02:00:00:00:00:01 type bridge; ip link add up0 up master core type veth peer name up1; ip link set up1 up
      ip address add ${HERE}/24 dev core; ip route add default via 198.51.100.254`);
  process.env.TMPDIR = process.env.HOME = fs.mkdtempSync("/run/netns/tmp");
}

/** Another machine on the bridge, or on `bridge`. Gives its name. */
export function machine(number, bridge = "core") {
  const name = `pc${number}`;
  sh(`ip netns add ${name}; ip netns exec ${name} ${NO_IPV6}; ip link add ${name} up master ${bridge} type veth peer name eth netns ${name}
      ip -n ${name} link set lo up; ip -n ${name} link set eth up
      ip -n ${name} address add 198.51.100.1${number}/24 dev eth; ip -n ${name} route add default via 198.51.100.254`);
  return name;
}

/** Joins `bridge`, which it makes if need be, to the bridge `wan` through a line with these `wirefilter` settings, each way. */
export function line(bridge, settings) {
  const [near, far, hub] = [`${bridge}a`, `${bridge}b`, `${process.env.TMPDIR}/${bridge}`];
  sh(`for it in wan ${bridge}; do ip link show $it >/dev/null 2>&1 || ip link add $it up type bridge; done
      echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore
      for tap in ${near} ${far}; do ip tuntap add $tap mode tap; done
      ip link set ${near} up master ${bridge}; ip link set ${far} up master wan
      vde_switch --daemon --hub --tap ${near} --sock ${hub} </dev/null >/dev/null 2>&1
      setsid -f sh -c 'sleep infinity | wirefilter -v ${hub}:tap://${far} ${settings}' </dev/null >>${out}/lines.log 2>&1`);
  return bridge;
}

/** A machine behind a router. A cone keeps a socket's port for all destinations, and a symmetric NAT doesn't. */
export function home(number, kind) {
  const [router, name] = [machine(number), `home${number}`];
  sh(`ip netns add ${name}; ip netns exec ${name} ${NO_IPV6}; ip -n ${router} link add lan up type veth peer name eth netns ${name}
      ip -n ${router} address add 192.168.${number}.1/24 dev lan
      ip -n ${name} link set lo up; ip -n ${name} link set eth up
      ip -n ${name} address add 192.168.${number}.2/24 dev eth; ip -n ${name} route add default via 192.168.${number}.1
      ip netns exec ${router} bash -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
      ip netns exec ${router} nft -f - <<END
      table ip home {
          chain hide { type nat hook postrouting priority srcnat; oifname eth masquerade ${kind === "symmetric" ? "fully-random" : ""}; }
          chain own { type filter hook input priority filter; iifname eth drop; }
          chain through { type filter hook forward priority filter; iifname eth ct state new drop; }
      }\nEND`);
  return name;
}

/** Starts a program, with its output in NAME.log. */
export function program(name, command, on) {
  const path = `${out}/${name}.log`;
  const log = fs.openSync(path, "a");
  const [first, ...rest] = [...(on ? ["ip", "netns", "exec", on] : []), ...command.map(String)];
  const child = spawn(first, rest, { stdio: ["pipe", log, log] });
  child.on("exit", (_, signal) => assert.notEqual(signal, "SIGABRT", `${name} aborted`));
  const says = async (pattern) => (await until(`${name} said ${pattern}`, () => fs.readFileSync(path, "utf8").match(pattern)))[0];
  return { name, child, says, exited: new Promise((resolve) => child.on("exit", resolve)) };
}

/** Starts `skidline serve`, and gives the page's address. */
export const serve = (...flags) => program("serve", [skidline, "serve", ...flags]).says(/http:\S+/);

/** Starts coturn `on` the machine of that `number`. */
export function relay(name, number, on, secret = "secret") {
  const flags = `-c crates/webrtc/turnserver.conf -m 1 --no-tls --static-auth-secret ${secret} -L 198.51.100.1${number} -l stdout`;
  return program(name, ["turnserver", ...flags.split(" "), "--pidfile", `${out}/${name}.pid`, "--db", `${out}/${name}.db`], on);
}

/** `skidline host` or `skidline join`, with a bot at the button. */
export function native(name, words, on) {
  return program(name, [skidline, ...words, "--headless", "--trace", "--name", name, "--data", `${out}/${name}`], on);
}

export function chromium(on, flags = []) {
  let executablePath = sh("command -v chromium");
  if (on) {
    const wrapper = `${out}/tmp/chromium-${on}`;
    fs.writeFileSync(wrapper, `#!/bin/sh\nexec ip netns exec ${on} ${executablePath} "$@"\n`, { mode: 0o755 });
    executablePath = wrapper;
  }
  // A hidden tab is to be treated as a player's would be.
  const ignoreDefaultArgs = ["--disable-background-timer-throttling", "--disable-renderer-backgrounding"];
  return puppeteer.launch({ executablePath, pipe: true, ignoreDefaultArgs, args: ["--no-sandbox", "--disable-gpu", ...flags], timeout: 90_000 });
}

export function firefox(extraPrefsFirefox = {}) {
  return puppeteer.launch({ browser: "firefox", executablePath: sh("command -v firefox-esr"), extraPrefsFirefox, timeout: 90_000 });
}

/** One player's tab. Any error in its scripts fails the test. */
export class Tab {
  static async open(name, browser, viewport = { width: 800, height: 450 }) {
    const page = await browser.newPage();
    await page.setViewport(viewport);
    // Firefox counts a WebSocket or a request that is refused or cut as one.
    page.on("pageerror", (error) => assert(/ ws:\/\/|CORS request did not succeed/.test(error.message), `${name}: ${error.stack}`));
    page.on("console", (message) => fs.appendFileSync(`${out}/${name}.log`, `${message.text()}\n`));
    return Object.assign(new Tab(), { name, page, browser });
  }

  /** As a person would, who types a name. */
  async enter(url) {
    await this.page.goto(url);
    await this.reaches("name");
    await this.page.type("#name", this.name);
    await this.page.keyboard.press("Enter");
  }

  state = () => this.page.evaluate(() => ({ ...document.body.dataset, problem: document.getElementById("problem").textContent }));

  async reaches(phase) {
    await until(`${this.name} is in the phase ${phase}`, async () => {
      const state = await this.state();
      assert(phase === "problem" || state.phase !== "problem", `${this.name} says: ${state.problem}`);
      return state.phase === phase;
    });
  }

  /** What can be read there. */
  text = (selector) => this.page.$eval(selector, (it) => (it.checkVisibility() ? it.innerText.trim() : ""));

  /** The link that its lobby shows. */
  async link() {
    await this.reaches("lobby");
    return this.page.$eval("#link", (it) => it.value);
  }

  /** Goes to another page until that is done, and then comes back. */
  async away(meanwhile) {
    const url = await this.page.evaluate(() => location.href);
    await this.page.goto("about:blank");
    await meanwhile();
    await this.page.goto(url);
  }

  /** By Escape, and a yes to the question. */
  async leave() {
    await this.page.keyboard.press("Escape");
    await this.page.keyboard.press("Enter");
  }

  async shows(frame) {
    await this.reaches("racing");
    await until(`${this.name} shows frame ${frame}`, async () => Number((await this.state()).frame) >= frame);
    this.seat = Number((await this.state()).seat);
  }

  /**
   * Closes a racing tab, and gives its trace. A busy browser closes a tab without waiting for `pagehide`, so that is sent here.
   * It follows a refresh, at which the trace notes any freeze: the tab's absence would have begun with that.
   */
  async close() {
    const trace = await this.page.evaluate(async () => {
      await new Promise(requestAnimationFrame);
      dispatchEvent(new Event("pagehide"));
      return Object.entries(localStorage).find(([name]) => name.includes("/trace/"))[1];
    });
    await this.page.close();
    return trace;
  }

  shoot = (what) => this.page.screenshot({ path: `${out}/${this.name}-${what}.png` });

  /** Clicks a button that saves a file, and gives the file. */
  async save(what, button = `#save-${what}`) {
    assert(await this.page.$(`${button}:enabled`), `${this.name} has no ${what} to save`);
    await this.page.waitForSelector("#card:not([inert])");
    await this.page.evaluate(() => {
      window.saved = new Promise((resolve) => {
        HTMLAnchorElement.prototype.click = function () {
          resolve(fetch(this.href).then((it) => it.text()));
        };
      });
    });
    await this.page.click(button);
    return this.page.evaluate(() => window.saved);
  }
}
