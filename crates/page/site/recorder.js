// Puts a seat's races on the shelf as they go, and looks after the button that saves the replay.

import { within } from "./database.js";
import { $, download } from "./screen.js";
import { inputsOf, keepInputs, keepRace, keepReplay, replayOf, resultOf } from "./shelf.js";

/** How long it waits for the database, before it makes do with what this page has seen. */
const PATIENCE_MS = 4000;
/** Each turn asks a rival for 5 kB. */
const TURN_MS = 20;

export class Recorder {
  /** The latest: its `id`, its `inputs` before this page and `since`, its `search` for a result, and from that on its `reel`, `file` and `excuse`. */
  #race = {};

  constructor(wasm, racer) {
    Object.assign(this, { wasm, racer });
    $("save-replay").onclick = () => download("race.skid", this.#race.file);
  }

  /** Call it whenever the seat has had a turn. */
  update(status, locker) {
    const id = `${locker.card?.race}/${status.seat}`;
    if (status.seat !== null && id !== this.#race.id) {
      this.stop();
      this.#race = { id, inputs: inputsOf(id), since: [] };
    }
    const [race, lines] = [this.#race, this.racer.take_replay()];
    if (lines.length > 0) race.since.push(lines), keepInputs(race.id, lines);
    if (status.phase === "over") this.#finish(race, status, locker);
    this.#search(race, status.lacks_result, locker);
    this.#turn(race);
  }

  stop() {
    this.#search(this.#race, false);
    this.#race.reel?.stop();
    this.#race.isStopped = true;
  }

  #finish(race, { names, notes, own, text }, locker) {
    const { result, abandonment, proof } = locker;
    const shown = JSON.stringify([names, notes, Boolean(result), proof]);
    if (shown === race.shown) return;
    if (result || abandonment || proof) keepRace({ id: race.id, names, notes, own, text, result, abandonment, proof, roster: this.racer.roster() });
    if (!race.hasResult) race.excuse = result ? "Checking the replay…" : "There is no replay, as this tab has no result to check one by.";
    if (!race.hasResult && result) this.#openReel(race, JSON.stringify(locker));
    [race.shown, race.hasResult] = [shown, Boolean(result)];
  }

  /** Asks the shelf and the rivals for the result, for as long as the seat lacks it. */
  #search(race, isLacking, locker) {
    if (isLacking && !race.search) {
      const reel = new this.wasm.Reel(JSON.stringify(locker), new Uint8Array());
      const turns = setInterval(() => reel.poll() || clearInterval(turns), TURN_MS);
      race.search = reel;
      // Another tab may have finished the race in this seat.
      resultOf(race.id).then((kept) => (race.kept = kept));
    }
    const result = race.kept ?? race.search?.result();
    if (isLacking && !result) return;
    race.search?.stop();
    race.search = null;
    if (isLacking) this.racer.take_result(result);
  }

  async #openReel(race, locker) {
    const [inputs, kept] = await Promise.all([within(PATIENCE_MS, race.inputs, []), within(PATIENCE_MS, replayOf(race.id))]);
    race.file = kept;
    if (kept && race === this.#race) this.racer.take_times(kept);
    race.reel = new this.wasm.Reel(locker, new Uint8Array(await new Blob([...inputs, ...race.since]).arrayBuffer()));
    if (race.isStopped) race.reel.stop();
    const turns = setInterval(() => this.#turn(race) || clearInterval(turns), TURN_MS);
  }

  /** Says whether its reel has more to do. */
  #turn(race) {
    const isBusy = race.reel?.poll();
    if (race.reel && !race.file) {
      [race.file, race.excuse] = [race.reel.file(), race.reel.excuse()];
      if (race.file) keepReplay(race.id, race.file);
      if (race.file && race === this.#race) this.racer.take_times(race.file);
    }
    const { file, excuse = "" } = this.#race;
    $("save-replay").disabled = !file;
    if ($("replay-note").textContent !== (file ? "" : excuse)) $("replay-note").textContent = file ? "" : excuse;
    return isBusy;
  }
}
