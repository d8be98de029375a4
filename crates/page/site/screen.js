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

/** Gives the canvas a pixel for each of the screen's, up to a width beyond which they only cost time. */
export function fitCanvas(canvas) {
  new ResizeObserver(() => {
    const width = Math.min(Math.round(canvas.clientWidth * devicePixelRatio), 1600);
    if (width > 0) Object.assign(canvas, { width, height: Math.round((width * 9) / 16) });
  }).observe(canvas);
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
