// A spectator: `#watch=…` is a link to one race, and `#follow=…` to whatever race a player is in. docs/watching.md has both.

import { $, download, enter, fail, fitCanvas, list, paint, warn } from "./screen.js";

export { needs } from "./race.js";

// How many other spectators it feeds, unless `&places=` says otherwise.
const PLACES = 2;

/** This tab's latest race: its `hash`, the `follow` link that led to it, and once it is `seen` the screen and the files. No feed outlasts a race. */
const KEPT = "skidline/watched";

function recall() {
  try {
    const kept = JSON.parse(sessionStorage.getItem(KEPT));
    return kept?.hash === location.hash ? kept : {};
  } catch {
    return {};
  }
}

function keep(race) {
  try {
    sessionStorage.setItem(KEPT, JSON.stringify({ ...race, hash: location.hash }));
  } catch {
    warn("This browser won't store the result, so save it before you reload.");
  }
}

function show({ status: { phase, ranking, link, text, ...rest }, result, roster }) {
  enter(phase);
  Object.assign(document.body.dataset, rest);
  $("text").textContent = text;
  list(ranking);
  for (const [what, file] of Object.entries({ result, roster })) {
    Object.assign($(`save-${what}`), { disabled: !file, onclick: () => download(`${what}.json`, file) });
  }
}

export function run(wasm, options) {
  const [link, ...more] = location.href.split("&");
  const { follow = options.has("follow") && location.href, seen } = recall();
  Object.assign($("again"), { textContent: "Watch the next race", hidden: !follow, onclick: () => location.replace(follow) });
  if (seen) return show(seen);

  const viewer = new wasm.Viewer($("track"), link, Number(options.get("places") ?? PLACES));
  let shown;
  function update() {
    viewer.tick();
    const text = viewer.status();
    if (text === shown) return;
    const status = JSON.parse((shown = text));
    const seen = status.phase === "seen" ? { status, result: viewer.result(), roster: viewer.roster() } : { status };
    // That link needs the player no longer, so it outlasts a reload, and is the one to pass on.
    if (status.link && location.hash.startsWith("#follow")) {
      history.replaceState(null, "", [status.link.slice(status.link.indexOf("#")), ...more].join("&"));
      keep({ follow });
    }
    if (seen.result) keep({ follow, seen });
    show(seen);
  }

  let hasFailed = false;
  const guarded = (work) => () => {
    try {
      if (!hasFailed) work();
    } catch (error) {
      hasFailed = true;
      fail(error);
    }
  };
  setInterval(guarded(update), 100);
  const fit = fitCanvas($("track"));
  const frame = guarded(() => {
    requestAnimationFrame(frame);
    viewer.tick();
    if (document.body.dataset.phase !== "watching") return;
    fit();
    paint((isNarrow) => viewer.paint(isNarrow));
  });
  requestAnimationFrame(frame);

  $("track").onclick = $("next-kart").onclick = () => viewer.follow_next();
  addEventListener("keydown", (event) => {
    if (event.code !== "Space" || document.body.dataset.phase !== "watching") return;
    event.preventDefault();
    viewer.follow_next();
  });
}
