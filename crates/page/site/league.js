// What this browser keeps of a league, for good: its key there, and each paper with its call and its receipt.
//
// The database's keys are ["pin", URL] for the league's own key, ["seed", LEAGUE] and ["paper", LEAGUE, ID].

import { storeOf, under } from "./database.js";
import { $, download, element, warn } from "./screen.js";

const KINDS = ["result", "abandonment", "proof"];
const LOOK_EVERY_MS = 200;

const store = storeOf("skidline/league", "league");

/** Stores `value` unless another tab was first, and gives the one that counts. */
async function settle(key, value) {
  await store((it) => it.add(value, key)).catch(() => {});
  const stored = await read(key);
  if (!stored) warn("This browser won't store your key in the league, so save it, or your rating ends with this tab.");
  return stored ?? value;
}

const read = (key) => store((it) => it.get(key)).catch(() => {});

export class League {
  /** By their files. Each has what is stored of it, whether that `isSaved`, and any `failure` to hand it in. */
  #papers = new Map();
  #courier;
  #race;

  /** The one that the link names. It has a `seed` if this browser has raced there. */
  static async of(wasm, options) {
    const address = element("a", { href: options.get("league") || "." });
    if (!address.protocol.startsWith("http")) throw new Error("`league` in the link must be an address like https://league.example");
    const url = address.href.replace(/\/$/, "");
    const key = options.get("key")?.toLowerCase() ?? (await read(["pin", url])) ?? (await settle(["pin", url], await wasm.key_of_league(url)));
    return Object.assign(new League(), { wasm, url, key, code: `league/${key}`, seed: await read(["seed", key]) });
  }

  /** Makes a key, or takes that of `seed`, unless there is one by now. It is on the disk before it is first used. */
  async enrol(seed = this.wasm.seed()) {
    if (this.seed) return;
    this.seed = await settle(["seed", this.key], seed);
    navigator.storage?.persist?.().catch(() => {});
  }

  /** From now on it hands in whatever has no receipt, whether the player queues, races or has been refused. */
  async open() {
    this.#courier = new this.wasm.Courier(this.url, this.key, this.seed);
    $("standing").href = `${this.url}/players/${this.#courier.player()}`;
    $("save-key").onclick = () => download("player.key", `${this.seed}\n`);
    $("save-receipt").onclick = () => download("receipt.json", this.#receipt());
    document.body.classList.add("in-a-league");
    for (const stored of (await store((it) => it.getAll(under("paper", this.key))).catch(() => {})) ?? []) {
      if (stored.receipt && !this.#courier.keep(stored.id, stored.receipt)) stored.receipt = null;
      this.#papers.set(stored.file, { stored, isSaved: true, isDue: !stored.receipt });
    }
    this.#run();
  }

  /** Call it whenever the locker has changed. */
  take(locker) {
    this.#race = locker.card?.race;
    for (const kind of KINDS.filter((it) => locker[it] && !this.#papers.has(locker[it]))) {
      const id = `${this.#race}/${kind}/${crypto.getRandomValues(new Uint32Array(1))}`;
      const paper = { stored: { id, race: this.#race, kind, file: locker[kind], call: JSON.stringify(locker.league.call) }, isDue: true };
      this.#papers.set(locker[kind], paper);
      this.#save(paper);
    }
    this.#show();
  }

  /** Nothing waits for it, so that a stuck disk keeps no paper from the league. */
  #save(paper) {
    paper.isSaved = true;
    store((it) => it.put(paper.stored, ["paper", this.key, paper.stored.id])).catch(() => {
      paper.isSaved = false;
      if (paper.isDue) warn("This browser won't store your result, so keep this tab open until the league has it.");
    });
  }

  async #run() {
    const every = this.wasm.Courier.check_every_ms();
    for (let checkAt = 0; ; ) {
      const mustPause = await this.#deliver();
      if (performance.now() >= checkAt) {
        const doubted = await this.#courier.doubted();
        checkAt = performance.now() + (doubted ? every : every / 10);
        for (const paper of this.#papers.values()) {
          paper.isDue ||= doubted?.includes(paper.stored.id);
          if (!paper.isSaved) this.#save(paper);
        }
      }
      await (mustPause ? this.#courier.pause() : new Promise((resolve) => setTimeout(resolve, LOOK_EVERY_MS)));
    }
  }

  /** Says whether something must be tried again. What the league refuses is tried again by the next page. */
  async #deliver() {
    const due = [...this.#papers.values()].filter((it) => it.isDue && it.failure?.isPassing !== false);
    for (const paper of due) {
      const { id, race, kind, file, call } = paper.stored;
      const answer = JSON.parse(await this.#courier.hand_in(race, kind, file, call));
      Object.assign(paper, { failure: answer.error && answer, isDue: !answer.receipt, isNews: true });
      if (answer.receipt) {
        this.#courier.keep(id, answer.receipt);
        Object.assign(paper.stored, answer);
        this.#save(paper);
      }
      this.#show();
      // Once is enough to find the league down. Any other answer may be about this paper alone.
      if (answer.isUnreachable) break;
    }
    return due.some((it) => it.failure?.isPassing);
  }

  #receipt = () => [...this.#papers.values()].findLast(({ stored }) => stored.race === this.#race && stored.kind !== "proof")?.stored.receipt;

  #show() {
    const papers = [...this.#papers.values()];
    const latest = this.#race ?? papers.findLast((it) => it.isNews)?.stored.race;
    const words = ({ stored, isDue, failure }) => {
      const what = stored.kind === "abandonment" ? "record" : stored.kind;
      return isDue ? `Your ${what} is kept until the league has confirmed it${failure ? `: ${failure.error}` : ""}.` : stored.news;
    };
    $("papers").textContent = [...new Set(papers.filter((it) => it.isDue || it.stored.race === latest).map(words))].join(" ");
    $("save-receipt").hidden = !this.#receipt();
  }
}
