// Gathers one race's files into a folder, and holds them against the promises.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";

import { out, sh, skidline } from "./world.mjs";

export class Record {
  faults = [];

  /** `network` is the scenario's table of that name. */
  constructor(seconds, players = 8, network = "") {
    this.folder = `${out}/race`;
    this.scenario = `name = "browsers"\nplayers = ${players}\nseconds = ${seconds}\n\n[game]\ndisplay_hz = 60\n\n[network]\n${network}\n`;
    this.players = players;
    fs.mkdirSync(this.folder);
  }

  /** Notes a fault that lasts as long as `inflict` takes, or with `forGood` never ends. */
  async fault(kind, seat, atFrame, inflict, forGood = false) {
    const line = (on) => ({ t: Date.now() * 1000, fault: this.faults.filter((it) => it.on).length - (on ? 0 : 1), on, clock: `wall clock of seat ${seat}` });
    const began = line(true);
    this.faults.push(began);
    await inflict();
    this.scenario += `\n[[fault]]\nat_s = ${atFrame / 60}\nkind = "${kind}"\nseats = [${seat}]\n`;
    if (forGood) return;
    this.faults.push(line(false));
    this.scenario += `for_s = ${(Date.now() * 1000 - began.t) / 1e6}\n`;
  }

  write = (name, text) => fs.writeFileSync(`${this.folder}/${name}`, text);

  /** By its buttons, once it has nothing left to do. */
  async takeTab(tab, hasResult = true) {
    await tab.reaches("over");
    await tab.page.waitForSelector("#again:enabled", { timeout: 60_000 });
    this.write(`seat-${tab.seat}.jsonl`, await tab.save("trace"));
    this.write("roster.json", await tab.save("roster"));
    if (hasResult) this.write(`seat-${tab.seat}.result.json`, await tab.save("result"));
  }

  /** Every native seat's, bots included. Gives how many of those have ended. */
  takeNatives() {
    const traces = sh(`find ${out} -path '*/heat-1/seat-*.jsonl'`).split("\n").filter(Boolean);
    return traces.filter((trace) => {
      const [, folder, seat] = trace.match(/(.*)\/(seat-\d)\.jsonl/);
      fs.copyFileSync(trace, `${this.folder}/${seat}.jsonl`);
      fs.copyFileSync(`${folder}/roster.json`, `${this.folder}/roster.json`);
      if (fs.existsSync(`${folder}/result.json`)) fs.copyFileSync(`${folder}/result.json`, `${this.folder}/${seat}.result.json`);
      return fs.existsSync(`${folder}/over`);
    }).length;
  }

  trace(seat) {
    return fs.readFileSync(`${this.folder}/seat-${seat}.jsonl`, "utf8").trim().split("\n").map(JSON.parse);
  }

  /** The checker passes, and all seats but `removed` hold one result, which verifies and removes only those. */
  check(removed = []) {
    this.write("scenario.toml", this.scenario);
    this.write("faults.jsonl", this.faults.map((it) => `${JSON.stringify(it)}\n`).join(""));
    assert.equal(spawnSync(skidline, ["check", this.folder], { stdio: "inherit" }).status, 0, "the check failed");
    const seats = [...Array(this.players).keys()].filter((seat) => !removed.includes(seat));
    const statements = seats.map((seat) => {
      const result = `${this.folder}/seat-${seat}.result.json`;
      sh(`${skidline} verify ${result} --roster ${this.folder}/roster.json`);
      return JSON.parse(fs.readFileSync(result, "utf8")).statement;
    });
    assert.equal(new Set(statements).size, 1);
    const statement = JSON.parse(statements[0]);
    assert.deepEqual([statement.outcome, statement.removed], ["finished", removed]);
    console.log(`${seats.length} seats hold one result: ${statement.ranking}`);
  }

  /** Says how often `seat` came back, by the trace of a seat that no fault struck. */
  readmissions = (seat, witness) => this.trace(witness).filter((it) => it.kind === "readmit" && it.seat === seat).length;
}
