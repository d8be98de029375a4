// A lock that the browser keeps for a tab, even a frozen one, and lets go of in a crash.

import { outcome } from "./database.js";

/** How long a lock that nobody has may take to say so, once the disk has done more than that takes. */
const ANSWER_MS = 500;
/** A disk that is stuck for this long tells of no lock. */
const PATIENCE_MS = 4000;

const after = (ms, value) => new Promise((resolve) => setTimeout(resolve, ms, value));

const webLocks = {
  hold: (name, released) => navigator.locks.request(name, { mode: "shared" }, () => released),
  isHeld: async (name) => (await navigator.locks.query()).held.some((it) => it.name === name),
};

/** Plain `http` has no Web Locks. But a database can't be deleted while a tab has it open. */
const databases = {
  async hold(name, released) {
    const database = await outcome(indexedDB.open(name));
    await released;
    database.close();
    await outcome(indexedDB.deleteDatabase(name));
  },
  async isHeld(name) {
    const deleted = outcome(indexedDB.deleteDatabase(name)).then(() => false);
    const overtaken = databases.hold(`${name}/${Math.random()}`).then(() => after(ANSWER_MS, true));
    return Promise.race([deleted, overtaken, after(PATIENCE_MS, false)]);
  },
};

const locks = navigator.locks ? webLocks : databases;

/** Gives the function that lets go of it. */
export function hold(name) {
  let release;
  locks.hold(name, new Promise((resolve) => (release = resolve))).catch(() => {});
  return release;
}

export const isHeld = (name) => locks.isHeld(name).catch(() => false);
