// What this browser keeps of a league, for good: its key there, and each paper with its call and its receipt.
//
// The database's keys are ["pin", URL] for the league's own key, ["seed", LEAGUE] and ["paper", LEAGUE, ID].

import { storeOf, under, within } from "./database.js";
import { PATIENCE_MS, SEAT_KEPT_MS, attempt } from "./locker.js";
import { $, download, element, orWarn, warn } from "./screen.js";

const KINDS = ["result", "abandonment", "proof"];
const LOOK_EVERY_MS = 200;
const SAVE_AGAIN_MS = 30_000;
const STUCK = Symbol();

const store = storeOf("skidline/league", "league");
const read = (key) => store((it) => it.get(key)).catch(() => {});

/** Stores `value` unless another tab was first, and gives the one that counts. */
async function settle(key, value) {
  const added = store((it) => it.add(value, key)).catch(() => {});
  const stored = await within(PATIENCE_MS, added.then(() => read(key)));
  if (!stored) warn("This browser won't store your key in the league, so save it, or your rating ends with this tab.");
  return stored ?? value;
}

/** The key that the league at `url` had at first. The tab keeps it too, so that a reload need not ask the disk. */
async function pinOf(wasm, url) {
  const own = attempt(() => sessionStorage.getItem(`skidline/pin/${url}`));
  const pinned = own ?? (await within(SEAT_KEPT_MS, read(["pin", url]), STUCK));
  if (pinned === STUCK) throw new Error("this browser's storage does not answer, so the league's key can't be checked: reload, or put `key` in the link");
  const key = pinned ?? (await settle(["pin", url], await wasm.key_of_league(url)));
  attempt(() => sessionStorage.setItem(`skidline/pin/${url}`, key));
  return key;
}

export class League {
  /** By their ids. Each has what is `stored` of it, whether that `isSaved`, whether it `isDue` or its receipt `isStale`, and any `failure` to hand it in. */
  #papers = new Map();
  /** What the database has, once it has said, until that is taken in. */
  #loaded = [];
  #courier;
  #race;

  /** The one that the link names. */
  static async of(wasm, options) {
    const address = element("a", { href: options.get("league") || "." });
    if (!address.protocol.startsWith("http")) throw new Error("`league` in the link must be an address like https://league.example");
    const url = address.href.replace(/\/$/, "");
    const key = options.get("key")?.toLowerCase() ?? (await pinOf(wasm, url));
    return Object.assign(new League(), { wasm, url, key, code: `league/${key}`, storedSeed: within(SEAT_KEPT_MS, read(["seed", key]), STUCK) });
  }

  /** Takes the key with which this browser has raced there, and says whether there is one. */
  async recall() {
    const seed = await this.storedSeed;
    if (seed === STUCK) warn("This browser's storage does not answer. If you have raced here before, reload later or bring your key, or you race as a new player.");
    else this.seed = seed;
    return Boolean(this.seed);
  }

  /** Makes a key, or takes that of `seed`, unless there is one by now. It is on the disk before it is first used, if the disk answers. */
  async enrol(seed = this.wasm.seed()) {
    this.seed = await settle(["seed", this.key], seed);
    navigator.storage?.persist?.().catch(() => {});
  }

  /** Goes on with the key of a locker. */
  resume(seed) {
    this.seed = seed;
    settle(["seed", this.key], seed);
  }

  /** From now on it hands in whatever has no receipt, whether the player queues, races or has been refused. */
  open() {
    this.#courier = new this.wasm.Courier(this.url, this.key, this.seed);
    $("standing").href = `${this.url}/players/${this.#courier.player()}`;
    $("save-key").onclick = () => download("player.key", `${this.seed}\n`);
    $("save-receipt").onclick = () => download("receipt.json", this.#receipt());
    document.body.classList.add("in-a-league");
    const loading = store((it) => it.getAll(under("paper", this.key))).then((all) => (this.#loaded = all), () => {});
    within(PATIENCE_MS, loading).then(() => this.#run());
  }

  /** Call it whenever the locker has changed. */
  take(locker) {
    this.#race = locker.card?.race;
    for (const kind of KINDS.filter((it) => locker[it])) {
      const id = `${this.#race}/${kind}/${this.wasm.fingerprint(locker[kind])}`;
      if (this.#papers.has(id)) continue;
      const paper = { stored: { id, race: this.#race, kind, file: locker[kind], call: JSON.stringify(locker.league.call) }, isDue: true };
      this.#papers.set(id, paper);
      this.#save(paper);
    }
    this.#show();
  }

  /** Nothing waits for it, so that a stuck disk keeps no paper from the league. An entry only ever gains: an earlier page may have its receipt. */
  #save(paper) {
    const [{ stored }, key] = [paper, ["paper", this.key, paper.stored.id]];
    paper.isSaved = true;
    const saving = store((it) => (stored.receipt ? it.put(stored, key) : it.add(stored, key))).catch((failure) => {
      paper.isSaved = failure.target?.error?.name === "ConstraintError";
      if (!paper.isSaved && paper.isDue) throw failure;
    });
    if (paper.isDue) orWarn(saving, "This browser won't store your result, so keep this tab open until the league has it.");
  }

  /** The courier takes one call at a time, so only this makes any. */
  async #run() {
    for (let savedAt = performance.now(); ; ) {
      this.#takeInLoaded();
      const papers = [...this.#papers.values()].filter((it) => it.failure?.isPassing !== false).sort((a, b) => b.stored.race.localeCompare(a.stored.race));
      // The newest first. One renewal at each look leaves most of what a player may send for its queueing.
      const mustPause = await this.#deliver([...papers.filter((it) => it.isDue), ...papers.filter((it) => it.isStale && !it.isDue).slice(0, 1)]);
      for (const [id, isLost] of Object.entries(JSON.parse(await this.#courier.doubted()))) this.#papers.get(id)[isLost ? "isDue" : "isStale"] = true;
      if (performance.now() - savedAt >= SAVE_AGAIN_MS) {
        savedAt = performance.now();
        this.#papers.forEach((it) => it.isSaved || this.#save(it));
      }
      await (mustPause ? this.#courier.pause() : new Promise((resolve) => setTimeout(resolve, LOOK_EVERY_MS)));
    }
  }

  #takeInLoaded() {
    const loaded = this.#loaded.splice(0);
    for (const stored of loaded.filter((it) => !this.#papers.get(it.id)?.stored.receipt)) {
      if (stored.receipt && !this.#courier.keep(stored.id, stored.receipt)) stored.receipt = null;
      this.#papers.set(stored.id, { stored, isSaved: true, isDue: !stored.receipt });
    }
    if (loaded.length > 0) this.#show();
  }

  /** Says whether something must be tried again. What the league refuses is tried again by the next page. */
  async #deliver(papers) {
    for (const paper of papers) {
      const { id, race, kind, file, call } = paper.stored;
      const answer = JSON.parse(await this.#courier.hand_in(race, kind, file, call));
      Object.assign(paper, { failure: answer.error && answer, isNews: paper.isNews || paper.isDue });
      if (answer.receipt) {
        this.#courier.keep(id, answer.receipt);
        Object.assign(paper, { isDue: false, isStale: false });
        Object.assign(paper.stored, answer);
        this.#save(paper);
      }
      this.#show();
      // Once is enough to find the league down. Any other answer may be about this paper alone.
      if (answer.isUnreachable) break;
    }
    return papers.some((it) => it.failure?.isPassing);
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
