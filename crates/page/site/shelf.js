// The last races of this browser, which outlast the next race, a reload and the tab.
//
// Its keys are ["race", ID] for a ranking and its files, ["replay", ID] for a file that plays, and ["inputs", ID, PAGE, COUNT] for
// what a seat recorded on the way.

import { storeOf, under } from "./database.js";
import { $, download, element, orWarn, rows } from "./screen.js";

const MOST_RACES = 20;
/** Inputs are of use only to a tab that is reloaded in their race or on its result. */
const INPUTS_FOR_MS = 86_400_000;
const FILES = { result: "result.json", abandonment: "abandonment.json", proof: "proof.json", roster: "roster.json" };

const store = storeOf("skidline/races", "races");
const ask = (request) => orWarn(store(request), "This browser won't keep your results, so save them before the next race.");
const newestFirst = async () => ((await ask((it) => it.getAll(under("race")))) ?? []).sort((a, b) => b.at - a.at);

const page = Date.now();
let count = 0;

export const keepInputs = (id, bytes) => ask((it) => it.put(bytes, ["inputs", id, page, count++]));
export const inputsOf = async (id) => (await ask((it) => it.getAll(under("inputs", id)))) ?? [];
export const keepReplay = (id, file) => ask((it) => it.put(file, ["replay", id])).then(showShelf);
export const resultOf = async (id) => (await ask((it) => it.get(["race", id])))?.result;
export const replayOf = (id) => ask((it) => it.get(["replay", id]));

/** `race` has its `id`, what the result's screen shows, and the files. */
export async function keepRace(race) {
  const added = store((it) => it.add({ ...race, at: Date.now() }, ["race", race.id]));
  const [all, now] = await Promise.all([newestFirst(), added.catch(() => amend(race)).then(Date.now)]);
  // Never this one, however the clock has been set.
  for (const { id } of all.filter((it) => it.id !== race.id).slice(MOST_RACES - 1)) {
    for (const kind of ["race", "replay", "inputs"]) ask((it) => it.delete(under(kind, id)));
  }
  const inputs = (await ask((it) => it.getAllKeys(under("inputs")))) ?? [];
  const old = inputs.filter(([, id, page]) => id !== race.id && now - page > INPUTS_FOR_MS);
  for (const id of new Set(old.map(([, id]) => id))) ask((it) => it.delete(under("inputs", id)));
  await showShelf();
}

/** A race that is kept only ever gains its result, its times, or a proof. */
async function amend(race) {
  const kept = await ask((it) => it.get(["race", race.id]));
  const worth = (it) => (it.result ? 1 + (it.notes ?? []).filter(Boolean).length : 0);
  const [isBetter, proof] = [!kept || worth(race) > worth(kept), race.proof ?? kept?.proof];
  if (!isBetter && proof === kept.proof) return;
  const amended = kept?.result ? { ...kept, notes: race.notes } : { ...race, abandonment: race.abandonment ?? kept?.abandonment };
  await ask((it) => it.put({ ...(isBetter ? amended : kept), proof, at: kept?.at ?? Date.now() }, ["race", race.id]));
}

export async function showShelf() {
  const [races, replays = []] = await Promise.all([newestFirst(), ask((it) => it.getAllKeys(under("replay")))]);
  $("shelf").classList.toggle("empty", races.length === 0);
  $("races").replaceChildren(...races.map((race) => article(race, replays.some(([, id]) => id === race.id))));
}

function article(race, hasReplay) {
  const button = (what, onclick) => element("button", { className: what, onclick }, `Save ${what === "abandonment" ? "record" : what}`);
  const actions = Object.entries(FILES).filter(([what]) => race[what]).map(([what, name]) => button(what, () => download(name, race[what])));
  if (hasReplay) {
    // In another tab, as this one may be in a lobby.
    const watch = element("a", { href: `#replay=kept:${encodeURIComponent(race.id)}`, target: "_blank" }, "Watch");
    actions.push(button("replay", async () => download("race.skid", await replayOf(race.id))), watch);
  }
  const when = new Date(race.at).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  const ranking = element("ol", {}, ...rows(race.names, race.own, race.notes));
  return element("article", {}, element("p", { className: "hint" }, `${when}. ${race.text}`), ranking, element("p", { className: "row" }, ...actions));
}
