// Links that must be made, or kept, against the odds.

import { setTimeout as sleep } from "node:timers/promises";

import { HERE, SMALL, Tab, chromium, home, native, out, program, serve, sh, until } from "./world.mjs";

export const links = {
  /** Each of two homes has a dozen networks of its own, as containers make. Pairs of those must not crowd out the ones that work. */
  async many_addresses() {
    const flags = `-n --listening-ip ${HERE} --relay-ip ${HERE} --no-cli --no-tls --no-dtls --lt-cred-mech --user ann:secret --realm test -m 1`;
    await program("turn", ["turnserver", ...flags.split(" "), "--log-file", "stdout", "--pidfile", `${out}/turn.pid`, "--db", `${out}/turn.db`]).says(/Total General servers/);
    const [page, homes] = [await serve(`--ice=turn:ann:secret@${HERE}:3478`), [home(1, "symmetric"), home(2, "symmetric")]];
    // Loopback's come first in the system's list.
    for (const pc of homes) sh(`for n in {17..28}; do ip -n ${pc} address add 172.$n.0.1/32 dev lo; done`);
    const ann = native("Ann", ["host", "--no-relay", "--server", page, "--players", 2, "--seconds", 5], homes[0]);
    await native("Bob", ["join", await ann.says(/http:\S+#race=\S+/)], homes[1]).says(/Racing: [1-7] links by WebRTC[^]*Result verified/);
  },

  /** A tab's first call to the introducer is never answered, as when the system has backed off in a long outage. */
  async hung_dial() {
    const tab = await Tab.open("Caller", await chromium(), SMALL);
    await tab.page.evaluateOnNewDocument(() => {
      const Socket = WebSocket;
      window.WebSocket = function () {
        window.WebSocket = function (url) {
          return Object.assign(new Socket(url), { onmessage: () => (window.hasHeard = true) });
        };
        return Object.assign(new EventTarget(), { send() {}, close() {} });
      };
    });
    await tab.page.goto(`${await serve()}/#name=Caller`);
    await until("it has called again", () => tab.page.evaluate(() => window.hasHeard));
  },

  /** One of three has crashed, so the last needs the vote of a leaver who has gone on to another tab. */
  async hidden_leaver() {
    const leaver = await Tab.open("Leaver", await chromium(), SMALL);
    const other = await leaver.browser.newPage();
    await leaver.page.bringToFront();
    await leaver.enter(`${await serve()}/#players=3&seconds=20&bot`);
    const link = await leaver.link();
    const [stayer, crasher] = ["Stayer", "Crasher"].map((name) => native(name, ["join", link]));
    await leaver.shows(120);
    await crasher.says(/Racing/);
    crasher.child.kill("SIGKILL");
    await stayer.says(/Crasher dropped out/);
    await leaver.leave();
    await sleep(2000);
    await other.bringToFront();
    await until("the tab is hidden", () => leaver.page.evaluate(() => document.hidden));
    await stayer.says(/Result verified/);
  },
};
