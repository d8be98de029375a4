// What every mode of the page does to the document.

export const $ = (id) => document.getElementById(id);

/** Shows the elements whose `data-in` names this phase, and hides the rest. */
export function enter(phase) {
  if (document.body.dataset.phase === phase) return;
  document.body.dataset.phase = phase;
  for (const element of document.querySelectorAll("[data-in]")) {
    element.hidden = !element.dataset.in.split(" ").includes(phase);
  }
}

/** Shows these names, in the lobby or as a ranking. `own` is the place of this player's. */
export function list(names, own) {
  const item = (name, index) => Object.assign(document.createElement("li"), { textContent: name, className: index === own ? "own" : "" });
  $("names").replaceChildren(...names.map(item));
}

export function fail(problem) {
  const text = String(problem?.message ?? problem);
  $("problem").textContent = text[0].toUpperCase() + text.slice(1) + (/[.?]$/.test(text) ? "" : ".");
  enter("problem");
}

export function warn(text) {
  Object.assign($("warning"), { textContent: text, hidden: false });
}

/**
 * Gives the canvas a pixel for each of the screen's, or fewer while frames take too long: a race's talking shares this thread.
 * Call what it returns just before each picture.
 */
export function fitCanvas(canvas) {
  const [NARROWEST, WIDEST, SLOW_MS, QUICK_MS] = [480, 1600, 10, 5];
  let [shown, affordable, began, times] = [canvas.width, WIDEST, 0, []];
  function resize() {
    const width = Math.round(Math.min(shown, affordable));
    if (width > 0 && width !== canvas.width) Object.assign(canvas, { width, height: Math.round((width * 9) / 16) });
  }
  new ResizeObserver(() => ((shown = canvas.clientWidth * devicePixelRatio), resize())).observe(canvas);
  // A message that is posted in a frame comes once the browser has rendered it.
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => {
    if (times.push(performance.now() - began) < 20) return;
    const usual = times.splice(0).sort((a, b) => a - b)[10];
    const change = usual > SLOW_MS ? 0.8 : usual < QUICK_MS ? 1.1 : 1;
    affordable = Math.max(NARROWEST, Math.min(WIDEST, change === 1 ? affordable : canvas.width * change));
  };
  return () => {
    began = performance.now();
    resize();
    port2.postMessage(null);
  };
}

export function download(name, text) {
  const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Fails with all that this browser lacks of `needs`, which are pairs of a name and a test. */
export function demand(needs) {
  const passes = (test) => {
    try {
      return test();
    } catch {
      return false;
    }
  };
  const lacks = needs.filter(([, test]) => !passes(test)).map(([name]) => name);
  if (lacks.length > 0) {
    throw new Error(`this browser lacks ${lacks.join(" and ")}, or has that switched off. A recent Firefox or Chrome will do`);
  }
}
