// A spectator: `#watch=…` is a link to one race, and `#follow=…` to whatever race a player is in. docs/watching.md has both.

import { $, download, enter, fail, fitCanvas, list, paint } from "./screen.js";

export { needs } from "./race.js";

// How many other spectators it feeds, unless `&places=` says otherwise.
const PLACES = 2;

export function run(wasm, options) {
  const [link, ...more] = location.href.split("&");
  const viewer = new wasm.Viewer($("track"), link, Number(options.get("places") ?? PLACES));
  let shown;
  function update() {
    viewer.tick();
    const text = viewer.status();
    if (text === shown) return;
    const { phase, ranking, link: race, text: words, ...rest } = JSON.parse((shown = text));
    enter(phase);
    Object.assign(document.body.dataset, rest);
    $("text").textContent = words;
    list(ranking);
    $("save-result").disabled = !viewer.result();
    // That link needs the player no longer, so it outlasts a reload, and is the one to pass on.
    if (race && options.has("follow") && location.hash.startsWith("#follow")) {
      history.replaceState(null, "", [race.slice(race.indexOf("#")), ...more].join("&"));
    }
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
  $("save-result").onclick = () => download("result.json", viewer.result());
  $("save-roster").onclick = () => download("roster.json", viewer.roster());
  Object.assign($("again"), { textContent: "Watch the next race", hidden: !options.has("follow") });
  $("again").onclick = () => location.replace([link, ...more].join("&"));
}
